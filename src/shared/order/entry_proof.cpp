#include "order/entry_proof.h"

#include <algorithm>

namespace pledger::order {
namespace {

bool may_replace(const Notary& notary, Nonce newest, const Rejoin& rejoin) {
  return rejoin.start.nonce != 0 && rejoin.replaces == newest &&
         notary.is_signed_by(rejoin.start.node, RejoinClaim{rejoin.start, newest},
                             rejoin.signature);
}

bool may_replace(const Notary& notary, const Membership& present, const Membership& next) {
  if (present.is_joint()) return next == Membership{present.next};
  return next.voters == present.voters &&
         std::ranges::count(voter_sets_from(notary, present.voters), next.next) > 0;
}

}  // namespace

bool is_proven(const Notary& notary, const Log& log, Index after, const Payload& payload) {
  if (const auto* rejoin = std::get_if<Rejoin>(&payload)) {
    return may_replace(notary, log.starts_of(rejoin->start.node).at(after), *rejoin);
  }
  const auto* membership = std::get_if<Membership>(&payload);
  return membership == nullptr || may_replace(notary, log.membership_at(after), *membership);
}

}  // namespace pledger::order
