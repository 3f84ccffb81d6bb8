// A run is an immutable file of spent nullifiers, in pages by hash, with a filter kept in memory.
#pragma once

#include "store/checked_file.h"
#include "store/filter.h"
#include "store/large_array.h"
#include "store/packed_entry.h"

namespace pledger::store {

// The hashes whose top 2 × depth bits are `prefix`. Each range has four children.
struct HashRange {
  uint8_t depth = 0;
  uint32_t prefix = 0;

  static HashRange holding(uint64_t hash, uint8_t depth) {
    return {depth, static_cast<uint32_t>((hash >> 32) >> (32 - 2 * depth))};
  }
  HashRange child(uint32_t quarter) const {
    return {static_cast<uint8_t>(depth + 1), prefix * 4 + quarter};
  }
  // Which of `parts` equal parts of the range holds the hash.
  size_t part_of(uint64_t hash, size_t parts) const {
    return (((hash << (2 * depth)) >> 32) * parts) >> 32;
  }
  auto operator<=>(const HashRange&) const = default;
};

// What the checkpoint records of a run. The file has a version, the pages, their table, and then
// the filter.
struct RunLabel {
  uint64_t number = 0;
  HashRange range;
  uint32_t entries = 0;
  uint32_t table_offset = 0;
  Checksum table_checksum = 0;
  Checksum filter_checksum = 0;
};

class Run {
 public:
  // Syncs the file, but not its name. Every entry must be in `range`.
  static Result<Run> write(FileSystem& disk, uint64_t number, HashRange range,
                           std::span<const PackedEntry> entries);
  static Result<Run> load(FileSystem& disk, const RunLabel& label);

  const RunLabel& label() const { return label_; }
  std::string name() const;
  std::span<const FilterBlock> filter() const { return filter_.items(); }

  // Reads one page.
  Result<std::optional<ledger::Spend>> find(FileSystem& disk, const PackedEntry& wanted) const;
  // All its packed entries.
  Result<Bytes> read_entries(FileSystem& disk) const;

 private:
  struct Page {
    uint32_t end = 0;
    Checksum checksum = 0;
  };

  explicit Run(const RunLabel& label);
  Bytes lay_out(std::span<const PackedEntry> entries);
  uint32_t page_start(size_t page) const { return page == 0 ? 0 : pages_[page - 1].end; }
  ByteView page_in(ByteView all_pages, size_t page) const;

  RunLabel label_;
  std::vector<Page> pages_;
  LargeArray<FilterBlock> filter_;
};

}  // namespace pledger::store
