// Codes a segment from whole seals, a chunk at a time, so that its caller can pace the work.
#pragma once

#include "store/archive.h"
#include "store/coded/segment_table.h"
#include "store/coded/stripe_hashes.h"

namespace pledger::store {

// Where one holder's shard goes.
struct HolderDisk {
  ledger::HolderId holder = 0;
  FileSystem* disk = nullptr;
};

// It hashes the content, and computes only the shards that it writes. Each validator thus arrives
// at the segment's hash by itself, at a cost that does not grow with their number. For one thread
// at a time.
class SegmentCoder {
 public:
  // `archive` and the disks must outlive it. After any failure, start another.
  static Result<std::unique_ptr<SegmentCoder>> start(const Archive& archive, SegmentPlan plan,
                                                     std::span<const HolderDisk> disks);

  // Returns whether all is coded. kDamaged if the archive lacks a seal: `next_seal` is that one.
  Result<bool> step();
  ledger::SealNumber next_seal() const;

  // Once all is coded, takes a description that was agreed. It fails unless that is of this
  // content.
  Result<> conform_to(const Segment& agreed);
  // Once all is coded. The plan's `previous` may still be set, so that several can run at once.
  Segment& segment() { return segment_; }
  // Puts the shards and the description in place of any others of that index, durably.
  Result<> commit();

 private:
  struct Output {
    HolderDisk target;
    ShardNumber number = 0;
    ShardWriter writer;
    Recoder from_content;
    Recoder to_content;  // The first block of a stripe, from the rest and this shard's block.
  };

  SegmentCoder(const Archive& archive, SegmentPlan plan);
  bool has_read_all() const { return files_read_ > ledger::kParts.size() * table_.size(); }
  Result<> read_next_file();
  Result<> code(ByteView stripes);
  static Result<Bytes> block_of(const Output& output, std::vector<ByteView> stripe);

  const Archive& archive_;
  Segment segment_;
  std::vector<TableRow> table_;
  std::vector<ShardHasher> hashers_;
  StripeHashes stripe_hashes_;
  std::vector<Output> outputs_;
  size_t files_read_ = 0;  // The table counts as the last.
  Bytes pending_;          // Content that is read, and coded as far as `coded_`.
  size_t coded_ = 0;
};

}  // namespace pledger::store
