#include "ledger/seal_replay.h"

#include <fmt/format.h>

#include <set>

#include "ledger/old_disks.h"
#include "ledger/starts.h"
#include "ledger/system_fields.h"
#include "ledger/wanted_format.h"

namespace pledger::ledger {
namespace {

// Validators raise the format themselves, but only to the one that is wanted.
bool switches_to(Format wanted, const Seal& seal) {
  return std::ranges::count(seal.scan.changes,
                            FieldChange{{kSystem, kFormatField}, encode(wanted)}) > 0;
}

std::optional<SignedUpdate> recovery_in(const Seal& seal) {
  for (const auto& [key, value] : seal.scan.changes) {
    if (key.contract != kSystem || key.field != kSetUpdatesField || !value) continue;
    if (auto link = decode<SignedUpdate>(*value); link && link->recovery) return std::move(*link);
  }
  return std::nullopt;
}

}  // namespace

tl::unexpected<Error> invalid_seal(SealNumber seal, std::string_view why) {
  return fail("invalid_seal", fmt::format("seal {} {}", seal, why));
}

SealReplay::SealReplay(const Charter& charter, Ledger& ledger)
    : charter_(charter),
      ledger_(ledger),
      validators_(advanced(ValidatorSet::of_founders(charter), ledger.sealed_fields())) {}

Result<> SealReplay::replay(const Seal& seal, std::vector<Record> records) {
  const SealNumber number = ledger_.head().number + 1;
  if (const auto link = recovery_in(seal)) {
    PLEDGER_TRY(begin_epoch(*link));
  } else {
    PLEDGER_TRY(make(seal, std::move(records)));
  }
  if (ledger_.head() == seal.header) return {};
  return invalid_seal(number, "is not what its records give");
}

Result<Sealed> SealReplay::begin_epoch(const SignedUpdate& link) {
  const Recovery& terms = link.recovery.value().terms;
  const Fields& fields = ledger_.sealed_fields();
  if (ledger_.head().previous == terms.kept.hash && ledger_.end() == terms.first_position) {
    return ledger_.begin_epoch(link);
  }
  auto after = std::make_shared<ValidatorSet>(*validators_->as_of(link.update.number));
  if (terms.kept != kept_seal(ledger_.head()) || terms.epoch <= validators_->epoch() ||
      terms.first_position <= terms.kept.end || terms.changes != count_changes(fields) ||
      !after->apply(link) || terms.old_disks != old_disks_of(*after, fields).bound()) {
    return invalid_seal(ledger_.head().number + 1, "begins an epoch by an act that does not hold");
  }
  validators_ = std::move(after);
  return ledger_.begin_epoch(link);
}

Result<> SealReplay::make(const Seal& seal, std::vector<Record> records) {
  PLEDGER_TRY(judge(std::move(records)));
  const Format wanted = wanted_format_of(ledger_.sealed_fields());
  if (switches_to(wanted, seal)) ledger_.raise_format(wanted);
  if (const auto coded = coded_history_in(seal.scan.changes)) {
    if (!has_enough_holders(*coded) || !ledger_.record(*coded)) {
      return invalid_seal(ledger_.head().number + 1,
                          "lets whole copies go that the rules would keep");
    }
  }
  PLEDGER_TRY(record_validators(seal));
  ledger_.carry(seal.evidence.aborts);
  ledger_.seal(seal.header.closed_at, seal.header.unix_time_ms, true);
  return {};
}

Result<> SealReplay::judge(std::vector<Record> records) {
  const SealNumber number = ledger_.head().number + 1;
  std::vector<Prepared> prepared;
  prepared.reserve(records.size());
  for (Record& record : records) {
    auto one = prepare(validators_->ledger(), std::move(record));
    if (!one) return invalid_seal(number, "holds a malformed record: " + one.error().message);
    prepared.push_back(std::move(*one));
  }
  for (const Receipt& receipt : ledger_.apply(prepared)) {
    if (receipt.verdict != Verdict::committed) {
      return invalid_seal(
          number,
          fmt::format("holds a record that breaks the rules, at position {}", receipt.position));
    }
  }
  return {};
}

// The validators write four fields about themselves, with no act.
Result<> SealReplay::record_validators(const Seal& seal) {
  PLEDGER_TRY(check_understood(seal.scan.changes));
  for (const FieldChange& change : seal.scan.changes) {
    if (change.key.contract != kSystem || !change.value) continue;
    if (change.key.field == kVotersField || change.key.field == kStartsField)
      ledger_.record(change);
    if (is_due_call_off(change)) ledger_.record(change);
    if (change.key.field != kSetUpdatesField) continue;
    const auto update = decode<SignedUpdate>(*change.value);
    const SharedSet before = validators_;
    if (update && is_ordered(update->update)) validators_ = advanced(before, std::array{*update});
    if (validators_ == before) {
      return invalid_seal(seal.header.number,
                          "changes the validators with no act or too few signatures");
    }
    ledger_.record(change_of(*update));
  }
  return {};
}

bool SealReplay::is_due_call_off(const FieldChange& change) const {
  return change.key.field == kValidatorChangesField &&
         change == WantedValidators(charter_, ledger_.sealed_fields()).due_call_off();
}

bool SealReplay::is_ordered(const SetUpdate& update) const {
  const Fields& fields = ledger_.sealed_fields();
  const auto next = next_update(*validators_, WantedValidators(charter_, fields),
                                voters_of(fields, validators_->founders()));
  return next && hash_of(validators_->ledger(), *next) == hash_of(validators_->ledger(), update);
}

bool SealReplay::has_enough_holders(const CodedHistory& coded) const {
  const size_t validators = validators_->voters().size();
  std::set<HolderId> holders;
  for (const Holding& holding : coded.holdings) {
    if (validators_->phase_of(holding.holder) == Phase::voting) holders.insert(holding.holder);
  }
  return holders.size() >= holders_needed(validators, shards_needed(validators));
}

}  // namespace pledger::ledger
