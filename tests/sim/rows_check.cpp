#include "sim/rows_check.h"

#include <fmt/format.h>

#include "disclosure/row_proof.h"
#include "wallet/history/history.h"

namespace pledger::sim {

void check_kept_rows(Report& report, wallet::Storage& storage,
                     std::span<const ledger::Seal> seals) {
  disclosure::Headers headers;
  for (const ledger::Seal& seal : seals) headers[seal.header.number] = seal.header;
  const ledger::SealHeader& head = seals.back().header;
  const auto history =
      storage.history({.newest_first = false, .limit = SIZE_MAX}).and_then(wallet::from_rows);
  for (const wallet::HistoryEntry& entry : history.value()) {
    if (entry.position >= head.end) return;
    const auto row = wallet::KeptRow::load(storage, entry.position).value();
    if (row && !disclosure::RowProof::is_possible_for(row->scan)) continue;
    const auto proof = row ? disclosure::RowProof::of(*row) : std::nullopt;
    if (proof && proof->rooted.seal > head.number) return;
    report.require(
        proof && proof->time_at(entry.position, headers, head.number) == entry.unix_time_ms,
        Promise::rows_prove_history,
        fmt::format("a wallet cannot disclose its entry at position {}", entry.position));
    ++report[Count::rows_proved];
  }
}

}  // namespace pledger::sim
