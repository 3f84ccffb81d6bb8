// The saved nullifiers: runs arranged in a tree of hash ranges. When a range has four runs, they
// are merged and split among its four children. So every merge has the same small size however
// large the set grows, and a lookup meets only the runs on one path from the root.
#pragma once

#include "store/run.h"

namespace pledger::store {

// Immutable. Trees share their runs.
class RunTree {
 public:
  using Runs = std::vector<std::shared_ptr<const Run>>;
  static constexpr size_t kRunsPerMerge = 4;

  explicit RunTree(Runs oldest_first = {});
  static Result<RunTree> load(FileSystem& disk, std::span<const RunLabel> labels);

  const Runs& runs() const { return runs_; }
  std::vector<RunLabel> labels() const;
  // The runs of the range that has the most, oldest first.
  const Runs& most_crowded() const { return most_crowded_; }

  // Nearly every probe of a filter misses the cache, unless this was called a while before.
  void prefetch(uint64_t hash) const;
  Result<std::optional<ledger::Spend>> find(FileSystem& disk, const PackedEntry& wanted) const;

 private:
  // All that is needed to find a filter's block, without a look at the run itself.
  struct Probe {
    std::span<const FilterBlock> blocks;
    HashRange range;
    const Run* run = nullptr;

    const FilterBlock& block(uint64_t hash) const {
      return blocks[range.part_of(hash, blocks.size())];
    }
  };

  const std::vector<Probe>& path_of(uint64_t hash) const {
    return paths_[HashRange::holding(hash, depth_).prefix];
  }

  Runs runs_;
  Runs most_crowded_;
  uint8_t depth_ = 0;
  std::vector<std::vector<Probe>> paths_;  // For each range of that depth, the runs that cover it.
};

}  // namespace pledger::store
