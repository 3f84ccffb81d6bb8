// The two ways in which a validator makes its shard of a segment. Each works in short steps that
// block, so that the keeper can pace them.
#pragma once

#include "store/coded/segment_coder.h"

namespace pledger::validator {

// From seals that are whole on this disk.
class CodingJob {
 public:
  CodingJob(std::shared_ptr<const store::Archive> archive, store::HolderDisk own,
            store::SegmentIndex index, std::optional<store::SegmentPlan> plan);

  // Fixed: the leader's plan, or none for a segment that the ledger had recorded already.
  const std::optional<store::SegmentPlan>& plan() const { return plan_; }
  store::SegmentIndex index() const { return index_; }

  // Gives the segment's hash once the shard is durable. If `is_recorded`, the result must be the
  // segment that the disk describes, and otherwise it replaces that.
  Result<std::optional<ledger::SegmentHash>> step(bool is_recorded);
  // After a failure.
  std::optional<ledger::SealNumber> damaged_seal() const { return damaged_seal_; }

 private:
  Result<> start();

  const std::shared_ptr<const store::Archive> archive_;
  const store::HolderDisk own_;
  const store::SegmentIndex index_;
  const std::optional<store::SegmentPlan> plan_;
  std::unique_ptr<store::SegmentCoder> coder_;
  std::optional<ledger::SealNumber> damaged_seal_;
};

// From other validators' shards.
class RebuildJob {
 public:
  static Result<std::shared_ptr<RebuildJob>> start(store::HolderDisk own,
                                                   store::SegmentIndex index);
  RebuildJob(store::HolderDisk own, store::Segment segment, store::ShardWriter writer);

  const store::Segment& segment() const { return check_.segment(); }
  store::Stripes wanted() const { return check_.wanted(); }
  // Takes the chunks of `wanted`. Returns whether the shard is whole, matches its hash and is
  // durable.
  Result<bool> step(std::span<const store::Chunk> chunks);

 private:
  const store::HolderDisk own_;
  store::SegmentCheck check_;
  store::ShardWriter writer_;
};

}  // namespace pledger::validator
