#include "ledger/spent_set.h"

namespace pledger::ledger {

std::optional<Spend> MemorySpentSet::find(const Nullifier& nullifier) {
  const auto entry = spends_.find(shortened(nullifier));
  return entry == spends_.end() ? std::nullopt : std::optional(entry->second);
}

void MemorySpentSet::add(std::span<const SpentEntry> entries) {
  for (const auto& [nullifier, spend] : entries)
    spends_.insert_or_assign(shortened(nullifier), spend);
}

void MemorySpentSet::forget_from(Position first) {
  absl::erase_if(spends_, [&](const auto& entry) { return entry.second.position >= first; });
}

}  // namespace pledger::ledger
