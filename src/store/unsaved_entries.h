#pragma once

#include <absl/container/flat_hash_set.h>

#include "store/packed_entry.h"

namespace pledger::store {

// Spent nullifiers that are only in memory, packed as a run will store them.
class UnsavedEntries {
 public:
  explicit UnsavedEntries(size_t expected) : expected_(expected) {}

  std::span<const PackedEntry> entries() const { return entries_; }

  void prefetch(uint64_t hash) const { index_.prefetch(PackedEntry{hash}); }
  std::optional<ledger::Spend> find(const PackedEntry& wanted) const;
  void add(uint64_t hash, const ledger::SpentEntry& entry);
  void forget_from(ledger::Position first);

 private:
  void make_room();

  size_t expected_;
  std::vector<Bytes> chunks_;  // None outgrows its capacity, so entries stay where they are.
  std::vector<PackedEntry> entries_;
  absl::flat_hash_set<PackedEntry, PackedEntry::Hash> index_;
};

}  // namespace pledger::store
