#include "ledger/draft.h"

#include "crypto/hash.h"
#include "ledger/ledger.h"

namespace pledger::ledger {
namespace {

void append_spends(const Nullifiers& spends, const RecordId& id, Position position,
                   std::vector<SpentEntry>& entries) {
  entries.push_back({spends.front(), {position, id}});
  for (const Nullifier& spend : std::span(spends).subspan(1)) {
    entries.push_back({spend, {position, std::nullopt}});
  }
}

}  // namespace

const Spend* Draft::find(const Nullifier& nullifier) const {
  const auto found = spend_index_.find(nullifier);
  return found == spend_index_.end() ? nullptr : &spends_[found->second].spend;
}

Position Draft::add(const Prepared& prepared) {
  if (const auto* transaction = std::get_if<Transaction>(&prepared.record)) {
    const Statement& statement = transaction->statement;
    add_rows(statement, prepared.transactions.front());
    seal_.evidence.records.emplace_back(Remainder{statement.contract, statement.anchor,
                                                  statement.transcript, statement.notes,
                                                  transaction->proof});
    return end() - 1;
  }
  auto effects = prepared.transactions.begin();
  for (const Transaction* transaction : transactions_of(prepared.record)) {
    add_rows(transaction->statement, *effects++);
  }
  seal_.scan.rows.push_back({crypto::hash<TreeHash>("pledger.act-leaf", prepared.id), {}});
  seal_.detail.rows.emplace_back();
  seal_.evidence.records.emplace_back(std::get<Act>(prepared.record));
  return end() - 1;
}

void Draft::add_rows(const Statement& statement, const Prepared::Effects& effects) {
  auto index = static_cast<uint32_t>(spends_.size());
  append_spends(effects.spends, effects.id, end(), spends_);
  for (const Nullifier& spend : effects.spends) spend_index_.emplace(spend, index++);
  seal_.scan.rows.push_back({effects.leaf, statement.delivery});
  seal_.detail.rows.push_back({statement.nullifiers, statement.own_box});
}

Result<std::vector<SpentEntry>> spends_of(const Seal& seal) {
  const auto records = records_of(seal);
  PLEDGER_TRY(records);
  const size_t rows = seal.scan.rows.size();
  Position position = seal.header.end - rows;
  std::vector<SpentEntry> entries;
  entries.reserve(rows * kNullifiersPerTx);
  for (size_t row = 0; records->empty() && row < rows; ++row) {
    append_spends(seal.detail.rows[row].nullifiers, {seal.scan.rows[row].leaf.bytes}, position++,
                  entries);
  }
  for (const Record& record : *records) {
    for (const Transaction* transaction : transactions_of(record)) {
      const auto effects = effects_of(transaction->statement);
      append_spends(effects.spends, effects.id, position++, entries);
    }
    if (std::holds_alternative<Act>(record)) ++position;
  }
  return entries;
}

}  // namespace pledger::ledger
