// A segment's description has hashes only of whole shards, and its table only checksums, which a
// holder can forge. So each validator also keeps a hash of every stripe, made from content that it
// has checked itself, and holds whatever it decodes from its peers' blocks to those.
#pragma once

#include <deque>

#include "store/coded/shard_file.h"

namespace pledger::store {

using StripeHashes = std::vector<Digest<struct StripeHashTag>>;

// `content` is some whole stripes.
void append_stripe_hashes(StripeHashes& hashes, const SegmentPlan& plan, ByteView content);

Result<> save_stripe_hashes(FileSystem& disk, const Segment& segment, const StripeHashes& hashes);
Result<StripeHashes> load_stripe_hashes(FileSystem& disk, const Segment& segment);

// As decode_extent, but it fails if any stripe is not the segment's.
Result<Bytes> decode_checked(const SegmentPlan& plan, const StripeHashes& hashes,
                             std::span<const Chunk> chunks, const Extent& extent);

// Makes the hashes from other validators' blocks, which takes the whole segment.
class SegmentCheck {
 public:
  explicit SegmentCheck(Segment segment)
      : segment_(std::move(segment)), hashers_(segment_.plan.needed) {}

  const Segment& segment() const { return segment_; }
  Stripes wanted() const;
  // Takes the chunks of `wanted`. Returns whether it has had all, and fails unless they were true.
  Result<bool> step(std::span<const Chunk> chunks);
  const StripeHashes& hashes() const { return hashes_; }  // Once it has had all.

 private:
  Segment segment_;
  std::deque<ShardHasher> hashers_;  // Of the shards that hold the content itself.
  StripeHashes hashes_;
};

}  // namespace pledger::store
