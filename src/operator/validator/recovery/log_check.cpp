#include "validator/recovery/log_check.h"

#include <fmt/format.h>

#include "order/entry_proof.h"
#include "validator/commit/date_limit.h"
#include "validator/commit/notary.h"
#include "validator/commit/replay.h"
#include "validator/message_limits.h"
#include "validator/recovery/log_choice.h"

namespace pledger::validator {
namespace {

// A log has no proof of its terms, and a false one does no harm unless the new epoch runs out of
// them. A majority signs each, so no ledger has this many between two seals.
constexpr order::Term kMostTermsAfterSeal = uint64_t{1} << 32;

Result<> check_command(const order::Entry& entry, uint64_t time_ms) {
  const auto* logged = std::get_if<order::Command>(&entry.payload);
  if (logged == nullptr) return {};
  const Result<Command> command = decode_command(logged->bytes);
  if (!command || !is_within_limits(*command)) return fail(kLogIsFalse, "an entry is malformed");
  if (date_of(*command) <= time_ms + DateLimit::kToleranceMs) return {};
  return fail(kLogIsFalse,
              fmt::format("an entry is dated {} s ahead of this machine, whose clock may be slow",
                          (date_of(*command) - time_ms) / 1000));
}

}  // namespace

bool ChosenLog::is_drafters_through(order::Index sealed, order::Index index) const {
  return drafters.base.index <= sealed && index <= drafters.last().index &&
         index < first_difference(log, drafters, sealed).value_or(UINT64_MAX);
}

Result<> check_entries(Context& context, const ledger::Ledger& ledger, const ChosenLog& chosen) {
  const ledger::Fields& fields = ledger.sealed_fields();
  const order::Point head = point_of(ledger.head());
  const auto entries = chosen.log.entries_from(head.index + 1);
  const uint64_t time_ms =
      std::max({chosen.unix_time_ms, ledger.head().unix_time_ms, chosen.drafters.latest_date_ms()});
  order::Term term = head.term;
  for (const order::Entry& entry : entries) {
    if (entry.term < std::exchange(term, entry.term) || term - head.term > kMostTermsAfterSeal)
      return fail(kLogIsFalse, "an entry has a term that cannot have been");
    PLEDGER_TRY(check_command(entry, time_ms));
  }

  const LoggedUpdates updates(context, {.base = head, .entries = {entries.begin(), entries.end()}});
  const Notary notary(context, updates);
  const SharedSealedSet sealed = read_sealed_set(context.setup.genesis->charter, fields, nullptr);
  order::Log log({.base = head, .roll = roll_of(*sealed, fields)}, sealed->set->founders());
  for (const order::Entry& entry : entries) {
    const order::Index after = log.last().index;
    if (!is_proven(notary, log, after, entry.payload) &&
        !chosen.is_drafters_through(head.index, after + 1)) {
      return fail(kLogIsFalse, "a start or a change of the voters lacks its signatures");
    }
    log.append(entry);
  }
  return {};
}

Result<> check_signers(const Context& context, const BodyCopy& copy, ValidatorId witness) {
  const BodyRules& rules = context.rules;
  if (rules.admitted_of(*copy.body) && rules.check(copy, {witness, true}, context.pair_keys))
    return {};
  return fail(kLogIsFalse, "a batch is malformed, or lacks its signatures");
}

}  // namespace pledger::validator
