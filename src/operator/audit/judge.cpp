#include "audit/judge.h"

#include "store/filler.h"

namespace pledger::audit {

Judge::Judge(const ledger::Genesis& genesis, ledger::Ledger& ledger,
             const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
             ProofChecks::NameAttesters name_attesters)
    : genesis_(genesis),
      id_(id_of(genesis.charter)),
      check_acts_(check_acts),
      ledger_(ledger),
      proofs_(id_, verifier, std::move(name_attesters)) {}

Result<> Judge::check(const ledger::SealFiles& files) {
  const ledger::SealNumber number = ledger_.head().number + 1;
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
  if (number == 1) return {};
  const Result<> allowed = check_acts_(id_, before, ledger_.sealed_fields(), seal->scan.acts);
  if (allowed) return {};
  return ledger::invalid_seal(number, "has a forbidden act: " + allowed.error().message);
}

Result<> Judge::count_and_verify(const ledger::SealHeader& seal,
                                 std::span<const ledger::Record> records) {
  size_t row = 0;
  for (const ledger::Record& record : records) {
    for (const ledger::Transaction* transaction : transactions_of(record)) {
      ++counts_.transactions;
      PLEDGER_TRY(proofs_.add(seal, row++, *transaction));
    }
    if (!std::holds_alternative<ledger::Act>(record)) continue;
    ++counts_.acts;
    ++row;
  }
  return {};
}

Result<> Judge::found(const ledger::Seal& seal) {
  PLEDGER_TRY(ledger_.found(genesis_.founding, genesis_.charter.founded_unix_ms));
  if (ledger_.head() == seal.header) return {};
  return fail("wrong_ledger", "the first seal is not this genesis; give the ledger's own");
}

// Only the filler that ageing makes is let through, so that none can hide a note with no proof.
Result<> Judge::absorb_filler(const ledger::Seal& seal) {
  const ledger::SealNumber number = ledger_.head().number + 1;
  const size_t rows = seal.scan.rows.size();
  const auto format =
      seal.header.format >= ledger::Format::v3 ? seal.header.format : store::kFillerFormat;
  if (!genesis_.charter.test || has_replayed_ ||
      store::make_filler(id_, number, rows, {}, format).seal.header.parts != seal.header.parts) {
    return ledger::invalid_seal(number,
                                "has rows with no proofs, and is not the ageing of a test ledger");
  }
  counts_.filler_rows += rows;
  return ledger_.absorb(seal, ledger::filler_rule_of(genesis_.charter));
}

Result<> Judge::replay(const ledger::Seal& seal, std::vector<ledger::Record> records) {
  has_replayed_ = true;
  counts_.carried_aborts += seal.evidence.aborts.size();
  return replay_.replay(seal, std::move(records));
}

}  // namespace pledger::audit
