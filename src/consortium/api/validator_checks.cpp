#include "consortium/api/validator_checks.h"

#include "discovery/joiner_addresses.h"

namespace pledger::service {

using namespace consortium;

Result<> check_validators(const ledger::Charter& charter, const PublicView& view,
                          const Measure& measure) {
  const auto* change = std::get_if<ledger::ValidatorChange>(&measure);
  if (change == nullptr) return {};
  for (const ledger::Joiner& joiner : change->add) {
    const Result<> usable = net::check_current(joiner.info.authority_pem, "its authority");
    if (!usable) return fail("bad_proposal", joiner.info.name + ": " + usable.error().message);
  }
  ledger::WantedValidators wanted(charter, view.fields);
  PLEDGER_TRY(wanted.apply(*change));
  return discovery::check_joiner_addresses(*change, wanted);
}

Result<> reply_if_addresses_are_free(Context& context, const Call::Ptr& call,
                                     const PublicView& view, const Proposal& proposal,
                                     Json answer) {
  const auto* change = std::get_if<ledger::ValidatorChange>(&proposal.measure);
  if (change == nullptr || change->add.empty()) {
    call->reply(answer);
    return {};
  }
  const Result<ledger::Motion> motion = motion_of(view, proposal);
  PLEDGER_TRY(motion);
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  auto conclude = [call, slot, answer = std::move(answer)](const protocol::Reply& reply) {
    if (reply.receipt.verdict != ledger::Verdict::transcript_failed) return call->reply(answer);
    call->send_error({"bad_proposal",
                      "a validator that stays has one of these addresses; give the joiner its "
                      "own, or remove that validator in the same act"});
  };
  context.wallet.client().submit(ledger::Act{*motion}, context.lifetime.guard(std::move(conclude)));
  return {};
}

}  // namespace pledger::service
