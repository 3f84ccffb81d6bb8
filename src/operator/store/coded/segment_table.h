// The table at the end of a segment's content, which says where each seal's files lie.
#pragma once

#include "store/coded/segment.h"

namespace pledger::store {

// The checksum also catches a wrong shard that passed its own checks.
struct FileEntry {
  uint32_t size = 0;
  Checksum checksum = 0;
};
using TableRow = std::array<FileEntry, ledger::kParts.size()>;

class SegmentTable {
 public:
  static Extent extent_in(const Segment& segment);
  // kDamaged unless these are the bytes of that extent.
  static Result<SegmentTable> read(const Segment& segment, ByteView bytes);

  size_t size_of(ledger::SealNumber number, ledger::Part part) const {
    return entry(number, part).size;
  }
  // Of one part of `count` seals from `first` on.
  Extent extent_of(ledger::Part part, ledger::SealNumber first, size_t count) const;
  // Cuts the bytes of that extent into the seals' files. kDamaged if one is wrong.
  Result<> split(ByteView bytes, ledger::Part part, ledger::SealNumber first,
                 std::span<ledger::SealFiles> seals) const;

 private:
  SegmentTable(ledger::SealNumber first, std::vector<TableRow> rows);
  const FileEntry& entry(ledger::SealNumber number, ledger::Part part) const {
    return rows_.at(number - first_)[index_of(part)];
  }

  ledger::SealNumber first_;
  std::vector<TableRow> rows_;
  std::vector<uint64_t> starts_;  // Of every file in the content's order, and then their end.
};

}  // namespace pledger::store
