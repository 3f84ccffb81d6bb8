#include "store/unsaved_entries.h"

#include <bit>

namespace pledger::store {
namespace {

constexpr size_t kChunkBytes = 64 << 10;

}  // namespace

UnsavedEntries::Slot& UnsavedEntries::slot_for(const PackedEntry& wanted) const {
  for (size_t at = home_of(wanted.hash);; at = (at + 1) & mask()) {
    Slot& slot = slots_.items()[at];
    if (slot == 0) return slot;
    const bool may_match = (slot ^ static_cast<Slot>(wanted.hash)) <= mask();
    if (may_match && entries_[(slot & mask()) - 1] == wanted) return slot;
  }
}

std::optional<ledger::Spend> UnsavedEntries::find(const PackedEntry& wanted) const {
  const Slot slot = slot_for(wanted);
  return slot == 0 ? std::nullopt : std::optional(entries_[(slot & mask()) - 1].spend());
}

void UnsavedEntries::add(uint64_t hash, const ledger::SpentEntry& entry) {
  if (entries_.size() >= slots_.items().size() * 3 / 4) grow();
  if (chunks_.empty() || chunks_.back().size() + kMaxPackedBytes > kChunkBytes) {
    chunks_.emplace_back().reserve(kChunkBytes);
  }
  entries_.push_back({hash, append_packed(chunks_.back(), entry)});
  index(entries_.size());
}

void UnsavedEntries::index(size_t number) {
  const PackedEntry& entry = entries_[number - 1];
  Slot& slot = slot_for(entry);
  if (slot == 0) slot = (static_cast<Slot>(entry.hash) & ~mask()) | number;
}

// Growing by doubling would pause the ledger, so one that gets busy takes its full size at once.
void UnsavedEntries::grow() {
  const size_t slots = std::bit_ceil(std::max(expected_ * 4 / 3, 2 * slots_.items().size()));
  slots_ = LargeArray<Slot>(slots, Placement::warm);
  entries_.reserve(slots * 3 / 4);
  for (size_t number = 1; number <= entries_.size(); ++number) index(number);
}

// No older entry probed past the newest one's slot, so freeing it breaks no chain.
void UnsavedEntries::forget_from(ledger::Position first) {
  for (; !entries_.empty() && entries_.back().spend().position >= first; entries_.pop_back()) {
    Slot& slot = slot_for(entries_.back());
    if ((slot & mask()) == entries_.size()) slot = 0;
  }
}

}  // namespace pledger::store
