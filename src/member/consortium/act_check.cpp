#include "consortium/act_check.h"

#include <fmt/format.h>

#include "consortium/measures.h"
#include "consortium/member_keys.h"
#include "consortium/sums.h"
#include "ledger/act_times.h"

namespace pledger::consortium {
namespace {

auto bad_act(const std::string& why) {
  return fail("bad_act",
              why +
                  ". Install the newest release. If that says the same, a majority of the banks "
                  "has signed what the rules do not allow: make no more transactions on this "
                  "ledger, and tell the other members");
}

Bytes sum_named_in(const ledger::Fields& fields) {
  const pool::Terms terms =
      pool::decode_terms(fields.value(pool::contract(), pool::kTermsField)).value_or(pool::Terms{});
  return encode(terms.sum_key, terms.sum_field);
}

// Whether the fields that stop anyone from decrypting a single amount are unchanged.
bool keeps_guards_of_the_sum(const ledger::Fields& before, const ledger::Fields& after) {
  const auto keeps = [&](const ledger::FieldName& field) {
    return before.agrees_on(after, pool::contract(), field);
  };
  return (keeps(pool::kTermsField) || sum_named_in(before) == sum_named_in(after)) &&
         keeps(pool::kOpenersField) && keeps(pool::kDecryptionIntervalField) &&
         keeps(kClosedSumsField) && keeps(kDeparturesField);
}

// Acts that share a seal change different things, so each is made again from the seal before.
Result<> rebuild(const PublicView& view, const ledger::Fields& after,
                 const ledger::ActNotice& act) {
  const Result<Proposal> proposal = decode_proposal(act.proposal);
  PLEDGER_TRY(proposal);
  auto motion = motion_of(view, *proposal);
  PLEDGER_TRY(motion);
  PLEDGER_TRY(check_notices(view, proposal->measure, time_of_act(after, proposal->id).value_or(0)));
  if (ledger::id_of(view.pool->scope().ledger, *motion) == act.id) return {};
  // Before 0.6 an act lacked that last step.
  if (end_of_a_locked_vote(view, motion->steps)) {
    motion->steps.pop_back();
    if (ledger::id_of(view.pool->scope().ledger, *motion) == act.id) return {};
  }
  return fail("bad_act",
              fmt::format("it does not do what it says, which is \"{}\"", motion->title));
}

}  // namespace

Result<> check_acts(const ledger::LedgerId& ledger, const ledger::Fields& before,
                    const ledger::Fields& after, std::span<const ledger::ActNotice> acts) {
  // Acts with a notice are rebuilt and compared below, which lets only a new sum change these
  // fields.
  if (acts.empty() && !keeps_guards_of_the_sum(before, after)) {
    return bad_act(
        "an act has changed the key of the pool's total, its openers or its interval, so single "
        "amounts could be read");
  }
  const auto capacity = decode<notes::Amount>(after.value(pool::contract(), pool::kCapacityField));
  if (!capacity || !in_range(*capacity))
    return bad_act("an act has left the pool with no capacity");
  if (acts.empty()) return {};
  Result<notes::Registry::Ptr> registry = notes::Registry::read(before);
  PLEDGER_TRY(registry);
  if ((*registry)->is_abridged()) {
    registry = std::make_shared<const notes::Registry>(
        (*registry)->recalling(after.entries(pool::contract(), notes::kFormerRecordsField)));
  }
  const Result<pool::State::Ptr> state = pool::State::read(ledger, before, *registry);
  PLEDGER_TRY(state);
  for (const ledger::ActNotice& act : acts) {
    if (const Result<> rebuilt = rebuild({before, *state}, after, act); !rebuilt) {
      return bad_act(
          fmt::format("the act at position {} cannot be made again from its proposal: {}",
                      act.position, rebuilt.error().message));
    }
  }
  return {};
}

}  // namespace pledger::consortium
