#pragma once

#include "base/large_array.h"
#include "store/packed_entry.h"

namespace pledger::store {

// Spent nullifiers that are only in memory, packed as a run will store them.
//
// The index is a table of its own, with linear probing: a lookup and the insertion after it share
// one cache line, in a table a quarter the size of a general one.
class UnsavedEntries {
 public:
  explicit UnsavedEntries(size_t expected) : expected_(expected) {}

  std::span<const PackedEntry> entries() const { return entries_; }

  void prefetch(uint64_t hash) const { __builtin_prefetch(&slots_.items()[home_of(hash)]); }
  std::optional<ledger::Spend> find(const PackedEntry& wanted) const;
  void add(uint64_t hash, const ledger::SpentEntry& entry);
  void forget_from(ledger::Position first);

 private:
  // Under the mask, an entry's number from 1, or 0 if the slot is free. Above it, bits of its hash.
  using Slot = uint32_t;

  Slot mask() const { return slots_.items().size() - 1; }
  size_t home_of(uint64_t hash) const { return (hash >> 32) & mask(); }
  // The slot that has `wanted`, or else the free one where it belongs.
  Slot& slot_for(const PackedEntry& wanted) const;
  void index(size_t number);
  void grow();

  size_t expected_;
  std::vector<Bytes> chunks_;  // None outgrows its capacity, so entries stay where they are.
  std::vector<PackedEntry> entries_;
  LargeArray<Slot> slots_{1024, Placement::warm};
};

}  // namespace pledger::store
