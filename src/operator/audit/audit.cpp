#include "audit/audit.h"

#include <fmt/format.h>

#include "audit/finality.h"
#include "audit/proof_checks.h"
#include "ledger/seal_replay.h"
#include "store/attester_log.h"
#include "store/filler.h"
#include "store/stored_ledger.h"

namespace pledger::audit {
namespace {

using ledger::Seal;
using ledger::SealFiles;
using ledger::SealNumber;

class Auditor {
 public:
  Auditor(const ledger::Genesis& genesis, std::span<const Copy> copies,
          const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
          store::NullifierStore& nullifiers)
      : genesis_(genesis),
        id_(id_of(genesis.charter)),
        check_acts_(check_acts),
        nullifiers_(nullifiers),
        ledger_(id_, nullifiers),
        proofs_(id_, verifier, std::bind_front(&Auditor::name_attesters, this, copies)) {}

  Result<> check(const SealFiles& files) {
    const SealNumber number = ledger_.head().number + 1;
    const auto seal = ledger::read_seal(files);
    PLEDGER_TRY(seal);
    auto records = ledger::records_of(*seal);
    PLEDGER_TRY(records);
    PLEDGER_TRY(count_and_verify(seal->header, *records));
    const ledger::Fields before = ledger_.sealed_fields();
    PLEDGER_TRY(number == 1        ? found(*seal)
                : is_filler(*seal) ? absorb_filler(*seal)
                                   : replay(*seal, std::move(*records)));
    if (ledger_.head() != seal->header)
      return ledger::invalid_seal(number, "is not what its records give");
    PLEDGER_TRY(ledger_.understood());
    if (number > 1) {
      const Result<> allowed = check_acts_(id_, before, ledger_.sealed_fields(), seal->scan.acts);
      if (!allowed)
        return ledger::invalid_seal(number, "has a forbidden act: " + allowed.error().message);
    }
    return spill_nullifiers();
  }

  const ledger::SealHeader& head() const { return ledger_.head(); }
  const ledger::ValidatorSet& validators() const { return replay_.validators(); }

  Result<Report> finish() {
    PLEDGER_TRY(proofs_.finish());
    report_.seals = ledger_.head().number;
    report_.digest = ledger_.head_hash();
    report_.coded_segments = ledger::coded_history_of(ledger_.sealed_fields()).segments;
    return report_;
  }

 private:
  Result<> count_and_verify(const ledger::SealHeader& seal,
                            std::span<const ledger::Record> records) {
    size_t row = 0;
    for (const ledger::Record& record : records) {
      for (const ledger::Transaction* transaction : transactions_of(record)) {
        ++report_.transactions;
        PLEDGER_TRY(proofs_.add(seal, row++, *transaction));
      }
      if (!std::holds_alternative<ledger::Act>(record)) continue;
      ++report_.acts;
      ++row;
    }
    return {};
  }

  // Each folder has only its own validator's word for it.
  std::string name_attesters(std::span<const Copy> copies, const ledger::SealHeader& seal,
                             size_t row) const {
    const auto set =
        advanced(ledger::ValidatorSet::of_founders(genesis_.charter), ledger_.sealed_fields());
    std::string text;
    for (const Copy& copy : copies) {
      std::vector<std::string_view> names;
      for (const ledger::ValidatorId id : store::attesters_of(*copy.disk, seal, row)) {
        if (id < set->ever().size()) names.push_back(set->ever()[id].info.name);
      }
      if (names.empty()) continue;
      text += fmt::format("; {} says that {} attested it", copy.name, fmt::join(names, " and "));
    }
    return text;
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
    const auto format =
        seal.header.format >= ledger::Format::v3 ? seal.header.format : store::kFillerFormat;
    if (!genesis_.charter.test || has_replayed_ ||
        store::make_filler(id_, number, rows, {}, format).seal.header.parts != seal.header.parts) {
      return ledger::invalid_seal(
          number, "has rows with no proofs, and is not the ageing of a test ledger");
    }
    report_.filler_rows += rows;
    return ledger_.absorb(seal, ledger::filler_rule_of(genesis_.charter));
  }

  Result<> replay(const Seal& seal, std::vector<ledger::Record> records) {
    has_replayed_ = true;
    report_.carried_aborts += seal.evidence.aborts.size();
    return replay_.replay(seal, std::move(records));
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
  ledger::SealReplay replay_{genesis_.charter, ledger_};
  bool has_replayed_ = false;
  Report report_;
};

}  // namespace

Result<Report> audit(const ledger::Genesis& genesis, std::span<const Copy> copies,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress,
                     const FetchSeals& fetch) try {
  auto finality = Finality::open(copies);
  PLEDGER_TRY(finality);
  auto sources = Sources::open(copies, fetch);
  PLEDGER_TRY(sources);
  const auto nullifiers = store::NullifierStore::open(scratch);
  PLEDGER_TRY(nullifiers);

  Auditor auditor(genesis, copies, verifier, check_acts, **nullifiers);
  const SealNumber total = std::ranges::max(sources->lengths());
  for (SealNumber number = 1; number <= total; ++number) {
    const Result<> sound =
        sources->read(number)
            .and_then([&](const auto& files) { return auditor.check(files); })
            .and_then([&] { return finality->check(auditor.head(), auditor.validators()); });
    if (!sound) PLEDGER_TRY(finality->check_no_fork(*sources, auditor.validators(), number));
    PLEDGER_TRY(sound);
    if (progress) progress(number, total);
  }
  PLEDGER_TRY(finality->check_no_fork(*sources, auditor.validators(), std::nullopt));
  auto report = auditor.finish();
  PLEDGER_TRY(report);
  report->certified = finality->newest();
  report->seals_in_copy = sources->lengths();
  for (const Copy& copy : copies) {
    report->shards_lacking_in_copy.push_back(
        store::count_lacking_shards(*copy.disk, report->coded_segments));
  }
  return report;
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kIoError, error.what());
}

}  // namespace pledger::audit
