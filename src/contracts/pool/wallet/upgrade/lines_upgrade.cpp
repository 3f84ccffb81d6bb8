#include "contracts/pool/wallet/upgrade/lines_upgrade.h"

#include <algorithm>

namespace pledger::pool {

Result<std::vector<wallet::HistoryEntry>> read_old_dealings(const wallet::Store& store) {
  std::vector<wallet::HistoryEntry> dealings;
  for (const Operation operation : {Operation::grant, Operation::release, Operation::pay}) {
    wallet::HistoryQuery query{
        .with_labels = wallet::kCommittedLabel | wallet::label_of(to_wallet(operation)),
        .newest_first = false,
        .limit = 100'000};
    while (true) {
      auto page = store.saved_history(query).and_then(wallet::from_rows);
      PLEDGER_TRY(page);
      if (page->empty()) break;
      query.from_sequence = page->back().sequence + 1;
      std::ranges::move(*page, std::back_inserter(dealings));
    }
  }
  std::ranges::sort(dealings, {}, &wallet::HistoryEntry::sequence);
  return dealings;
}

// A transaction's entries go in together, since a payment's place is its index among them.
void apply_old_dealings(Lending& lending, const notes::Registry& registry,
                        const std::vector<wallet::HistoryEntry>& dealings) {
  std::vector<wallet::HistoryLine> lines;
  for (auto entry = dealings.begin(); entry != dealings.end(); ++entry) {
    lines.push_back({entry->what});
    if (entry + 1 != dealings.end() && entry[1].position == entry->position) continue;
    lending.apply({registry, ledger::Format::v1, entry->position, entry->unix_time_ms}, lines);
    lines.clear();
  }
}

}  // namespace pledger::pool
