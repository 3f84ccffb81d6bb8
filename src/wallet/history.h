// A member's history: a line for each thing that the ledger holds of it, in the ledger's order.
#pragma once

#include <variant>

#include "contracts/pool/rules/reader.h"
#include "wallet/request.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

// The genesis, or a raise of the capacity, gave the member something.
struct Opening {
  bool operator==(const Opening&) const = default;
};

// All but `clerk` comes from the ledger, so a restored wallet has the same lines.
struct HistoryEntry {
  uint64_t sequence = 0;      // Rises, with gaps.
  uint64_t unix_time_ms = 0;  // Of its seal.
  ledger::Position position = 0;
  std::variant<pool::Decision, pool::Transfer, Opening> what;
  std::string clerk;
  pool::Balances change;  // Zero for a refusal.
  pool::Balances after;
  bool operator==(const HistoryEntry&) const = default;
};

// For HistoryQuery::with_labels. Its `containing` looks in the ref, the clerk and the counterparty.
constexpr uint32_t label_of(Operation operation) { return 1U << static_cast<int>(operation); }
inline constexpr uint32_t kCommittedLabel = 1U << 8;  // Every line but a refusal.
inline constexpr uint32_t kRefusedLabel = 1U << 9;
inline constexpr uint32_t kReceivedLabel = 1U << 10;

// The lines of one transaction, for a member that had `before`. They name no clerk.
std::vector<HistoryEntry> entries_of(const pool::Effects& effects, ledger::Position position,
                                     uint64_t unix_time_ms, const pool::Balances& before);

HistoryRow to_row(const HistoryEntry& entry, const notes::Registry& registry);
Result<std::vector<HistoryEntry>> from_rows(std::span<const HistoryRow> rows);

}  // namespace pledger::wallet
