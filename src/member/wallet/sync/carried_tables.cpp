#include "wallet/sync/carried_tables.h"

#include <algorithm>

namespace pledger::wallet {
namespace {

// By the start of their names. Any other table follows from the ledger, or only records the past.
constexpr std::array kTablesLeftBehind{
    // Who may act, and which copy of the wallet this is.
    "backup_descent", "clerks", "consents", "group", "last_mark", "mark", "other_", "provenance",
    "recent_calls", "repairs", "restored_at", "sessions", "suspended_passwords",
    // What has been asked for and has no answer.
    "attempt_leaves", "bound_requests", "clock_corrections", "drafted_refusals", "import", "outage",
    "pending", "raise_shares", "standing_votes", "switch", "withdrawn_files",
    // What was fetched ahead or can be undone, under the old key alone. Without its head, a store
    // counts as one that has never caught up.
    "sync.head", "sync.own_rows", "sync.unsettled", "undo"};
constexpr std::array kRulesForFiles{"import_policy", "import_profiles"};

bool is_carried(std::string_view table) {
  const auto starts = [&](const char* start) { return table.starts_with(start); };
  return std::ranges::none_of(kTablesLeftBehind, starts) ||
         std::ranges::any_of(kRulesForFiles, starts);
}

}  // namespace

WriteBatch carried_part_of(WriteBatch batch) {
  std::erase_if(batch.tables, [](const auto& table) { return !is_carried(table.first); });
  return batch;
}

}  // namespace pledger::wallet
