#include "ledger/spends.h"

namespace pledger::ledger {

std::array<SpentEntry, kNullifiersPerTx> spends_of(const Prepared::Effects& effects,
                                                   Position position) {
  std::array<SpentEntry, kNullifiersPerTx> entries;
  for (size_t slot = 0; slot < entries.size(); ++slot) {
    entries[slot] = {effects.spends[slot], {position, std::nullopt}};
  }
  entries.front().spend.id = shortened(effects.id);
  return entries;
}

Result<std::vector<SpentEntry>> spends_of(const Seal& seal) {
  const auto records = records_of(seal);
  PLEDGER_TRY(records);
  const size_t rows = seal.scan.rows.size();
  Position position = seal.header.end - rows;
  std::vector<SpentEntry> entries;
  entries.reserve(rows * kNullifiersPerTx);
  const auto append = [&](const Prepared::Effects& effects) {
    const auto spends = spends_of(effects, position++);
    entries.insert(entries.end(), spends.begin(), spends.end());
  };
  for (size_t row = 0; records->empty() && row < rows; ++row) {
    append({.id = {seal.scan.rows[row].leaf.bytes}, .spends = seal.detail.rows[row].nullifiers});
  }
  for (const Record& record : *records) {
    for (const Transaction* transaction : transactions_of(record)) {
      append(effects_of(transaction->statement));
    }
    if (std::holds_alternative<Act>(record)) ++position;
  }
  return entries;
}

}  // namespace pledger::ledger
