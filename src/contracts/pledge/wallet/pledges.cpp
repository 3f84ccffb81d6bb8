#include "contracts/pledge/wallet/pledges.h"

#include "contracts/pledge/rules/relation.h"

namespace pledger::pledge {
namespace {

using wallet::Request;
using wallet::SealView;

constexpr wallet::Operation kPledge{48};
constexpr wallet::Outcome kSuspended{1};

}  // namespace

const wallet::Vocabulary& Pledges::vocabulary() const {
  static const wallet::Vocabulary kWords{
      "pledge",
      contract(),
      {{kPledge, "pledge"}},
      {{kSuspended, "not_allowed", "A suspended member pledges nothing."}}};
  return kWords;
}

Result<> Pledges::check_request(const SealView& head, const notes::Member& self,
                                const Request& request) const {
  const notes::Member* bank = request.to ? head.registry().find(*request.to) : nullptr;
  if (bank == nullptr) return fail("bad_counterparty", "name the bank that gets the pledge");
  return pledge::check({request.ref, request.amount}, self, *bank);
}

std::optional<wallet::Outcome> Pledges::refusal(const SealView& /*head*/, const notes::Member& self,
                                                const Request& /*request*/) const {
  return self.may_start_business() ? std::nullopt : std::optional(kSuspended);
}

Result<wallet::Built> Pledges::build(const SealView& head, const Request& request,
                                     notes::Frame frame) const {
  const auto witness =
      std::make_shared<PledgeWitness>(std::move(frame), Pledge{request.ref, request.amount},
                                      head.registry().membership(*request.to));
  return witness->statement(head.ledger, head.anchor()).map([&](ledger::Statement&& statement) {
    return wallet::Built{std::move(statement), witness};
  });
}

std::optional<wallet::Transfer> Pledges::on_received(const SealView& /*seal*/,
                                                     const wallet::Finding& finding,
                                                     const notes::ReceivedNote& note) {
  const Pledge pledge = pledge_in(note.held.note.content, note.message);
  return wallet::Transfer{finding.sender, kPledge, pledge.amount, pledge.invoice};
}

}  // namespace pledger::pledge
