#include "store/unsaved_entries.h"

namespace pledger::store {
namespace {

constexpr size_t kChunkBytes = 64 << 10;

}  // namespace

std::optional<ledger::Spend> UnsavedEntries::find(const PackedEntry& wanted) const {
  const auto found = index_.find(wanted);
  return found == index_.end() ? std::nullopt : std::optional(found->spend());
}

void UnsavedEntries::add(uint64_t hash, const ledger::SpentEntry& entry) {
  if (chunks_.empty() || chunks_.back().size() + kMaxPackedBytes > kChunkBytes) make_room();
  index_.insert(entries_.emplace_back(PackedEntry{hash, append_packed(chunks_.back(), entry)}));
}

// Growing the index by doubling would pause the ledger, so one that gets busy takes its full size.
void UnsavedEntries::make_room() {
  if (chunks_.size() == 1) {
    entries_.reserve(expected_);
    index_.reserve(expected_);
  }
  chunks_.emplace_back().reserve(kChunkBytes);
}

void UnsavedEntries::forget_from(ledger::Position first) {
  for (; !entries_.empty() && entries_.back().spend().position >= first; entries_.pop_back()) {
    index_.erase(entries_.back());
  }
}

}  // namespace pledger::store
