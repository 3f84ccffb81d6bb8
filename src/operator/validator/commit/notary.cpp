#include "validator/commit/notary.h"

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

using ClaimHash = Digest<struct ClaimHashTag>;

ClaimHash hash_of_claim(const ledger::ValidatorSet& set, const order::Claim& claim) {
  return crypto::hash<ClaimHash>("pledger.order", set.ledger(), set.epoch(), claim);
}

}  // namespace

order::Signature sign_claim(const ledger::ValidatorSet& set, const crypto::Signer& signer,
                            const order::Claim& claim) {
  return {signer.sign(hash_of_claim(set, claim)).bytes};
}

order::Signature Notary::sign(const order::Claim& claim) const {
  return sign_claim(*context_.validators(), context_.signer, claim);
}

bool Notary::is_signed_by(ValidatorId id, const order::Claim& claim,
                          const order::Signature& signature) const {
  const ledger::ValidatorSet& set = updates_.signed_set();
  return id < set.ever().size() &&
         crypto::is_signed_by(set.ever()[id].info.signer, hash_of_claim(set, claim),
                              {signature.bytes});
}

std::vector<order::NodeIds> Notary::voter_sets() const {
  const ledger::ValidatorSet& set = updates_.signed_set();
  std::vector<order::NodeIds> sets{order::Membership::of_founders(set.founders()).voters};
  for (const ledger::SignedUpdate& one : set.updates_from(0)) {
    if (one.recovery) sets = {one.update.voters};
    if (one.update.voters != sets.back()) sets.push_back(one.update.voters);
  }
  return sets;
}

}  // namespace pledger::validator
