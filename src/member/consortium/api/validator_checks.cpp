#include "consortium/api/validator_checks.h"

#include <fmt/format.h>

#include "discovery/joiner_addresses.h"
#include "ledger/old_disks.h"
#include "ledger/period_end.h"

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
  PLEDGER_TRY(check_growth(charter, view.fields, wanted));
  return discovery::check_joiner_addresses(*change, wanted);
}

Json with_effect(Json summary, const ledger::Charter& charter, const PublicView& view,
                 const Measure& measure) {
  if (const auto end = ledger::next_period_end(view.fields, view.unix_time_ms);
      end && std::holds_alternative<EndPeriod>(measure)) {
    const bool is_earlier = std::get<EndPeriod>(measure).unix_time_ms < *end;
    summary["effect"] =
        fmt::format("This {} the end of a period at {}.",
                    is_earlier ? "calls off" : "can be enacted only after", format_time(*end));
  }
  const auto* change = std::get_if<ledger::ValidatorChange>(&measure);
  if (change == nullptr) return summary;
  ledger::WantedValidators wanted(charter, view.fields);
  const size_t voters_before = wanted.ids().size();
  PLEDGER_CHECK(wanted.apply(*change));
  const size_t voters = wanted.ids().size();
  const ledger::SharedSet set = advanced(ledger::ValidatorSet::of_founders(charter), view.fields);
  const uint16_t before = old_disks_of(*set, view.fields).bound();
  ledger::OldDisks old_disks =
      old_disks_of(voters, std::min({set->fewest_voters(), voters_before, voters}), view.fields);
  if (bound_in(*change)) old_disks.chosen = bound_in(*change);
  const uint16_t bound = old_disks.bound();
  const bool is_capped = bound < old_disks.wanted(voters) || (!bound_in(*change) && bound < before);
  if (!is_capped && !bound_in(*change) && bound == before) return summary;
  summary["effect"] = fmt::format(
      "{} {}, so a start after a power cut will need {} of the {} validators.",
      is_capped ? "The smallest set of validators that has voted will cap the bound on old disks at"
                : "The bound on old disks will be",
      bound, ledger::needed_for_cold_start(voters, bound), voters);
  return summary;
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
  context.wallet.client().submit(ledger::Act{*motion}, context.lifetime.guard(std::move(conclude)),
                                 {}, wallet::Client::First::any);
  return {};
}

}  // namespace pledger::service
