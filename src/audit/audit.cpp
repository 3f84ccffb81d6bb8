#include "audit/audit.h"

#include <fmt/format.h>

#include <set>

#include "audit/proof_checks.h"
#include "ledger/starts.h"
#include "ledger/system_fields.h"
#include "ledger/validator_set.h"
#include "ledger/wanted_format.h"
#include "store/filler.h"
#include "store/stored_ledger.h"

namespace pledger::audit {
namespace {

using ledger::Seal;
using ledger::SealFiles;
using ledger::SealNumber;

tl::unexpected<Error> invalid(SealNumber seal, std::string_view why) {
  return fail("invalid_seal", fmt::format("seal {} {}", seal, why));
}

// Validators raise the format themselves, but only to the one that is wanted.
bool switches_to(ledger::Format wanted, const Seal& seal) {
  return std::ranges::count(
             seal.scan.changes,
             ledger::FieldChange{{ledger::kSystem, ledger::kFormatField}, encode(wanted)}) > 0;
}

class Auditor {
 public:
  Auditor(const ledger::Genesis& genesis, const proof::Verifier& verifier,
          const ledger::ActCheck& check_acts, store::NullifierStore& nullifiers)
      : genesis_(genesis),
        id_(id_of(genesis.charter)),
        check_acts_(check_acts),
        nullifiers_(nullifiers),
        ledger_(id_, nullifiers),
        proofs_(id_, verifier) {}

  Result<> check(const SealFiles& files) {
    const SealNumber number = ledger_.head().number + 1;
    const auto seal = ledger::read_seal(files);
    PLEDGER_TRY(seal);
    auto records = ledger::records_of(*seal);
    PLEDGER_TRY(records);
    for (const ledger::Record& record : *records) PLEDGER_TRY(count_and_verify(number, record));
    const ledger::Fields before = ledger_.sealed_fields();
    PLEDGER_TRY(number == 1        ? found(*seal)
                : is_filler(*seal) ? absorb_filler(*seal)
                                   : replay(*seal, std::move(*records)));
    if (ledger_.head() != seal->header) return invalid(number, "is not what its records give");
    PLEDGER_TRY(ledger_.understood());
    if (number > 1) {
      const Result<> allowed = check_acts_(id_, before, ledger_.sealed_fields(), seal->scan.acts);
      if (!allowed) return invalid(number, "has a forbidden act: " + allowed.error().message);
    }
    return spill_nullifiers();
  }

  Result<Report> finish() {
    PLEDGER_TRY(proofs_.finish());
    report_.seals = ledger_.head().number;
    report_.digest = ledger_.head_hash();
    return report_;
  }

 private:
  Result<> count_and_verify(SealNumber number, const ledger::Record& record) {
    report_.acts += std::holds_alternative<ledger::Act>(record);
    for (const ledger::Transaction* transaction : transactions_of(record)) {
      ++report_.transactions;
      PLEDGER_TRY(proofs_.add(number, *transaction));
    }
    return {};
  }

  Result<> found(const Seal& seal) {
    PLEDGER_TRY(ledger_.found(genesis_.founding, genesis_.charter.founded_unix_ms));
    if (ledger_.head() == seal.header) return {};
    return fail("wrong_ledger", "the first seal is not this genesis; give the ledger's own");
  }

  // Only the filler that ageing makes is let through, so that none can hide a note with no proof.
  Result<> absorb_filler(const Seal& seal) {
    const SealNumber number = ledger_.head().number + 1;
    const size_t rows = seal.scan.rows.size();
    if (!genesis_.charter.test || has_replayed_ ||
        store::make_filler(id_, number, rows).seal.header.parts != seal.header.parts) {
      return invalid(number, "has rows with no proofs, and is not the ageing of a test ledger");
    }
    report_.filler_rows += rows;
    return ledger_.absorb(seal, ledger::filler_rule_of(genesis_.charter));
  }

  Result<> replay(const Seal& seal, std::vector<ledger::Record> records) {
    const SealNumber number = ledger_.head().number + 1;
    has_replayed_ = true;
    std::vector<ledger::Prepared> prepared;
    prepared.reserve(records.size());
    for (ledger::Record& record : records) {
      auto one = ledger::prepare(id_, std::move(record));
      if (!one) return invalid(number, "holds a malformed record: " + one.error().message);
      prepared.push_back(std::move(*one));
    }
    for (const ledger::Receipt& receipt : ledger_.apply(prepared)) {
      if (receipt.verdict != ledger::Verdict::committed) {
        return invalid(number, fmt::format("holds a record that breaks the rules, at position {}",
                                           receipt.position));
      }
    }
    const ledger::Format wanted = ledger::wanted_format_of(ledger_.sealed_fields());
    if (switches_to(wanted, seal)) ledger_.raise_format(wanted);
    if (const auto coded = ledger::coded_history_in(seal.scan.changes)) {
      if (!has_enough_holders(*coded) || !ledger_.record(*coded)) {
        return invalid(number, "lets whole copies go that the rules would keep");
      }
    }
    PLEDGER_TRY(record_validators(seal));
    ledger_.carry(seal.evidence.aborts);
    report_.carried_aborts += seal.evidence.aborts.size();
    ledger_.seal(seal.header.closed_at, seal.header.unix_time_ms, true);
    return {};
  }

  // The validators write a few fields about themselves, with no act.
  Result<> record_validators(const Seal& seal) {
    PLEDGER_TRY(ledger::check_understood(seal.scan.changes));
    for (const ledger::FieldChange& change : seal.scan.changes) {
      if (change.key.contract != ledger::kSystem || !change.value) continue;
      if (change.key.field == ledger::kVotersField || change.key.field == ledger::kStartsField) {
        ledger_.record(change);
      }
      if (is_due_call_off(change)) ledger_.record(change);
      if (change.key.field != ledger::kSetUpdatesField) continue;
      const auto update = decode<ledger::SignedUpdate>(*change.value);
      const ledger::SharedSet before = validators_;
      if (update && is_ordered(update->update)) validators_ = advanced(before, std::array{*update});
      if (validators_ == before) {
        return invalid(seal.header.number,
                       "changes the validators with no act or too few signatures");
      }
      ledger_.record(change_of(*update));
    }
    return {};
  }

  bool is_due_call_off(const ledger::FieldChange& change) const {
    return change.key.field == ledger::kValidatorChangesField &&
           change ==
               ledger::WantedValidators(genesis_.charter, ledger_.sealed_fields()).due_call_off();
  }

  bool is_ordered(const ledger::SetUpdate& update) const {
    const ledger::Fields& fields = ledger_.sealed_fields();
    const auto next = next_update(*validators_, ledger::WantedValidators(genesis_.charter, fields),
                                  voters_of(fields, validators_->founders()));
    return next && hash_of(id_, *next) == hash_of(id_, update);
  }

  bool has_enough_holders(const ledger::CodedHistory& coded) const {
    const size_t validators = validators_->voters().size();
    std::set<ledger::HolderId> holders;
    for (const ledger::Holding& holding : coded.holdings) {
      if (validators_->phase_of(holding.holder) == ledger::Phase::voting)
        holders.insert(holding.holder);
    }
    return holders.size() >= ledger::holders_needed(validators, ledger::shards_needed(validators));
  }

  Result<> spill_nullifiers() {
    if (nullifiers_.added_since_freeze() >= store::NullifierStore::kBulkEntries)
      nullifiers_.freeze({});
    while (nullifiers_.needs_maintenance()) PLEDGER_TRY(nullifiers_.maintain());
    return {};
  }

  const ledger::Genesis& genesis_;
  const ledger::LedgerId id_;
  const ledger::ActCheck& check_acts_;
  store::NullifierStore& nullifiers_;
  ledger::Ledger ledger_;
  ProofChecks proofs_;
  ledger::SharedSet validators_ = ledger::ValidatorSet::of_founders(genesis_.charter);
  bool has_replayed_ = false;
  Report report_;
};

}  // namespace

Result<Report> audit(const ledger::Genesis& genesis, std::span<const Copy> copies,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress,
                     const FetchSeals& fetch) try {
  auto sources = Sources::open(copies, fetch);
  PLEDGER_TRY(sources);
  const auto nullifiers = store::NullifierStore::open(scratch);
  PLEDGER_TRY(nullifiers);

  Auditor auditor(genesis, verifier, check_acts, **nullifiers);
  const SealNumber total = std::ranges::max(sources->lengths());
  for (SealNumber number = 1; number <= total; ++number) {
    PLEDGER_TRY(
        sources->read(number).and_then([&](const auto& files) { return auditor.check(files); }));
    if (progress) progress(number, total);
  }
  auto report = auditor.finish();
  if (report) report->seals_in_copy = sources->lengths();
  return report;
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kIoError, error.what());
}

}  // namespace pledger::audit
