// One validator's shard of one segment: a label, and then each block with its checksum. A shard is
// never removed, only replaced by a whole new file.
#pragma once

#include "crypto/hash.h"
#include "store/coded/segment.h"

namespace pledger::store {

// Says which shard a file is, so that a holder can serve it without the segment's description.
struct ShardLabel {
  SegmentIndex index = 0;
  ledger::SegmentHash segment;
  ledger::HolderId holder = 0;
  uint32_t block_bytes = 0;
  bool operator==(const ShardLabel&) const = default;
};

ShardLabel label_of(const Segment& segment, ledger::HolderId holder);

// Takes a shard's blocks in order.
class ShardHasher {
 public:
  void add(ByteView blocks) { hasher_(blocks.data(), blocks.size()); }
  ShardHash finish() { return {hasher_.finish()}; }

 private:
  crypto::Hasher hasher_{"pledger.shard"};
};

// Writes a draft, which takes the place of the shard only at `commit`.
class ShardWriter {
 public:
  static Result<ShardWriter> create(FileSystem& disk, const SegmentPlan& plan);
  // Frees the space of drafts that were never committed. No writer may be at work.
  static Result<> remove_drafts(FileSystem& disk);

  Result<> append(ByteView blocks);
  // Durable and atomic.
  Result<> commit(const ShardLabel& label);

 private:
  ShardWriter(FileSystem& disk, std::unique_ptr<File> file, const SegmentPlan& plan)
      : disk_(&disk), file_(std::move(file)), index_(plan.index), block_bytes_(plan.block_bytes) {}

  FileSystem* disk_;
  std::unique_ptr<File> file_;
  SegmentIndex index_;
  uint32_t block_bytes_;
  uint64_t blocks_ = 0;
};

// kNotFound if the disk has no such shard, and kDamaged if it is cut short or a block is wrong.
Result<Bytes> read_shard(FileSystem& disk, const ShardLabel& label, const Stripes& stripes);

// Of whichever shard of that segment the disk has.
Result<ShardLabel> read_label(FileSystem& disk, SegmentIndex index);

// Whether every block of the holder's shard can be read, and has its checksum.
bool is_shard_sound(FileSystem& disk, const Segment& segment, ledger::HolderId holder);

// Whether the file has the right label and length. It reads no block.
Result<bool> has_shard(FileSystem& disk, const Segment& segment, ledger::HolderId holder);

}  // namespace pledger::store
