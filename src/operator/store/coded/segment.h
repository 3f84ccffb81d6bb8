// A segment is a run of old seals, coded into one shard for each validator.
//
// Its content is all the scan files, then all the detail files, then all the evidence files, and
// then a table of their sizes. That is cut into stripes of k blocks, and each shard has one block
// for each stripe. So the scan files of some seals need only their own stripes, of any k shards.
#pragma once

#include "ledger/coded_history.h"
#include "ledger/seal.h"
#include "store/checked_file.h"
#include "store/coded/recoder.h"

namespace pledger::store {

using SegmentIndex = uint64_t;  // From 0.
using ShardHash = Digest<struct ShardHashTag>;

inline constexpr uint32_t kBlockBytes = 4096;
inline constexpr size_t kMaxSegmentSeals = 16'384;  // Bounds the table.
// Shards are coded, read and sent so many blocks at a time.
inline constexpr uint32_t kStripesInChunk = 16;

// With the seals, this decides every byte of a segment.
struct SegmentPlan {
  SegmentIndex index = 0;
  ledger::SegmentHash previous;  // Zero for the first.
  ledger::SealNumber first = 0;
  ledger::SealNumber last = 0;
  uint32_t block_bytes = kBlockBytes;
  uint16_t needed = 0;                    // How many shards rebuild it: k.
  std::vector<ledger::HolderId> holders;  // By ShardNumber.
  bool operator==(const SegmentPlan&) const = default;

  bool is_valid() const;
  size_t seals() const { return last - first + 1; }
  size_t stripe_bytes() const { return size_t{block_bytes} * needed; }
  // A validator that joined later gets a number beyond those of the holders, which no other has.
  // The code has such a shard too.
  std::optional<ShardNumber> shard_of(ledger::HolderId holder) const;
};

// The plan for the seals up to `last` that follow `coded`.
SegmentPlan plan_after(const ledger::CodedHistory& coded, ledger::SealNumber last,
                       std::vector<ledger::HolderId> holders, uint32_t block_bytes);
// Among validators 0 to `validators` - 1.
SegmentPlan plan_after(const ledger::CodedHistory& coded, ledger::SealNumber last,
                       size_t validators, uint32_t block_bytes);

// Some bytes of a segment's content.
struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Stripes {
  uint64_t first = 0;
  uint64_t count = 0;
  bool operator==(const Stripes&) const = default;
};

// What every validator keeps of a segment, beside its own shard.
struct Segment {
  SegmentPlan plan;
  uint64_t content_bytes = 0;
  Checksum table_checksum = 0;
  // By ShardNumber: those of the first k, which hold the content itself and so decide all others. A
  // description that an earlier release made has one for every holder.
  std::vector<ShardHash> shards;
  bool operator==(const Segment&) const = default;

  Stripes stripes_of(const Extent& extent) const;
  uint64_t stripes() const { return stripes_of({0, content_bytes}).count; }
};

ledger::SegmentHash hash_of(const Segment& segment);

// Cuts stripes into runs of kStripesInChunk at most.
std::vector<Stripes> chunks_of(const Stripes& stripes);

// The same stripes of k different shards.
struct Chunk {
  Stripes stripes;
  std::vector<ShardNumber> numbers;
  std::vector<Bytes> blocks;  // Of each shard in `numbers`.
};

// The blocks of each wanted shard for the chunk's stripes.
std::vector<Bytes> recode(const SegmentPlan& plan, const Chunk& chunk,
                          std::span<const ShardNumber> wanted);
// The chunks are those of the extent's stripes, in order.
Bytes decode_extent(const SegmentPlan& plan, std::span<const Chunk> chunks, const Extent& extent);

}  // namespace pledger::store
