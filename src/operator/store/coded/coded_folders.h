// Reads coded seals straight from several validators' folders, as an audit does.
#pragma once

#include "store/coded/segment_table.h"

namespace pledger::store {

inline constexpr const char* kTooFewShards = "too_few_shards";

// Notes which validator runs on this folder.
Result<> save_owner(FileSystem& disk, ledger::HolderId owner);

// Of the first `segments`, how many this folder has no whole and undamaged shard of. Another
// validator's shard does not count. A folder with no note is taken for that of most of its shards.
uint64_t count_lacking_shards(FileSystem& disk, uint64_t segments);

class CodedFolders {
 public:
  // The disks are only read, and must outlive this. Their validators may be running.
  explicit CodedFolders(std::vector<FileSystem*> disks) : disks_(std::move(disks)) {}

  // Seals from `first` on: at least one, and about `bytes` of them unless their segment ends.
  // kNotFound if no folder describes a segment with that seal, or else perhaps kTooFewShards.
  Result<std::vector<ledger::SealFiles>> read(ledger::SealNumber first, size_t bytes);

 private:
  struct Holder {
    FileSystem* disk = nullptr;
    ShardNumber number = 0;
    ledger::HolderId id = 0;
  };

  Result<> open_segment_of(ledger::SealNumber number);
  Result<> open(Segment segment);
  Result<Bytes> read_extent(const Extent& extent) const;

  std::vector<FileSystem*> disks_;
  Segment segment_;
  std::vector<Holder> holders_;
  std::optional<SegmentTable> table_;  // Set once the segment is open.
};

}  // namespace pledger::store
