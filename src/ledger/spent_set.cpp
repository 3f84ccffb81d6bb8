#include "ledger/spent_set.h"

namespace pledger::ledger {

std::vector<std::optional<Spend>> MemorySpentSet::find(std::span<const Nullifier> nullifiers) {
  std::vector<std::optional<Spend>> found;
  found.reserve(nullifiers.size());
  for (const Nullifier& nullifier : nullifiers) {
    const auto entry = spends_.find(nullifier);
    found.push_back(entry == spends_.end() ? std::nullopt : std::optional(entry->second));
  }
  return found;
}

void MemorySpentSet::add(std::vector<SpentEntry> entries) {
  for (const auto& [nullifier, spend] : entries) spends_.insert_or_assign(nullifier, spend);
}

}  // namespace pledger::ledger
