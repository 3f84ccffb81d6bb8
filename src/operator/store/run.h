// A run is an immutable file of spent nullifiers, in pages of one disk block each. A nullifier's
// page follows from its hash, so finding it takes one read and no index in memory. A run may also
// have a filter in memory, which spares nearly all reads for nullifiers that it lacks.
#pragma once

#include "base/large_array.h"
#include "store/checked_file.h"
#include "store/filter.h"
#include "store/hash_range.h"
#include "store/packed_entry.h"

namespace pledger::store {

// What the checkpoint records of a run. The file has the pages, and then any filter.
struct RunLabel {
  uint64_t number = 0;
  HashRange range;
  uint32_t entries = 0;
  uint32_t home_pages = 0;  // Those that hashes lead to.
  uint32_t pages = 0;       // With those that hold only what overflowed from the last.
  std::optional<Checksum> filter_checksum;  // None if the run has no filter.
};

class Run {
 public:
  // Syncs the file, but not its name. Every entry must be in `range`.
  static Result<Run> write(FileSystem& disk, uint64_t number, HashRange range,
                           std::span<const PackedEntry> entries, bool with_filter);
  // It keeps so many lanes of its filter. With none, it has lost the filter for good.
  static Result<Run> load(FileSystem& disk, const RunLabel& label, size_t lanes);

  const RunLabel& label() const { return label_; }
  bool has_filter() const { return label_.filter_checksum.has_value(); }
  size_t lanes() const { return lanes_; }
  std::span<const uint32_t> filter() const { return filter_.items(); }  // Those of each block.
  Run thinned_to(size_t lanes) const;

  // Reads one page, or about one time in fifty two.
  Result<std::optional<ledger::Spend>> find(FileSystem& disk, const PackedEntry& wanted) const;
  // Starts the read that `find` will need, and does not wait for it.
  void read_ahead(FileSystem& disk, uint64_t hash) const;
  // Packed entries: all that it has in `range`, and perhaps some of their neighbours.
  Result<Bytes> read_entries(FileSystem& disk, HashRange range = {}) const;

 private:
  Run(const RunLabel& label, size_t lanes);
  void take_lanes_of(ByteView filter);
  std::string name() const;
  size_t home_of(uint64_t hash) const { return label_.range.part_of(hash, label_.home_pages); }
  Bytes lay_out(std::span<const PackedEntry> entries);
  Result<Bytes> read_pages(FileSystem& disk, size_t first, size_t last) const;

  RunLabel label_;
  size_t lanes_;
  LargeArray<uint32_t> filter_;
};

}  // namespace pledger::store
