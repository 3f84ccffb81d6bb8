// The saved nullifiers: runs arranged in a tree of hash ranges. When a range has four runs with
// filters, they are merged and split among its four children. So every merge has the same small
// size however large the set grows, and a lookup meets only the runs on one path from the root.
//
// Filters have a budget of memory. Beyond it they are thinned, and let more lookups through to the
// disk. Once all are as thin as can be, the fullest ranges lose theirs, and runs without filters
// are merged until none overlaps another. So those cost a lookup one read at any size.
#pragma once

#include <map>

#include "store/run.h"

namespace pledger::store {

// Immutable. Trees share their runs.
class RunTree {
 public:
  using Runs = std::vector<std::shared_ptr<const Run>>;
  static constexpr size_t kRunsPerMerge = 4;

  // Runs of one range, all with filters or all without, that should be written anew.
  struct Merge {
    Runs runs;
    bool splits = false;  // Their entries must go to the range's children, however few they are.
  };

  RunTree(Runs oldest_first, size_t filter_budget_bytes);
  static Result<RunTree> load(FileSystem& disk, const std::vector<RunLabel>& labels,
                              size_t filter_budget_bytes);

  const Runs& runs() const { return runs_; }
  std::vector<RunLabel> labels() const;
  // It has no runs if nothing needs merging.
  const Merge& next_merge() const { return next_merge_; }
  // The most runs with filters that one range has.
  size_t crowding() const { return crowding_; }
  bool has_whole_filters() const;

  // Nearly every probe of a filter misses the cache, unless this was called a while before.
  void prefetch(uint64_t hash) const;
  bool would_read_for(uint64_t hash) const;
  // Starts the reads that `find` will need from runs without whole filters.
  void read_ahead(FileSystem& disk, uint64_t hash) const;
  Result<std::optional<ledger::Spend>> find(FileSystem& disk, const PackedEntry& wanted) const;

 private:
  using RunsByRange = std::map<HashRange, Runs>;

  // All that is needed to find a filter's block, without a look at the run itself.
  struct Probe {
    const uint32_t* filter = nullptr;
    size_t blocks = 0;
    size_t lanes = 0;
    HashRange range;
    const Run* run = nullptr;

    std::span<const uint32_t> block(uint64_t hash) const {
      return {filter + range.part_of(hash, blocks) * lanes, lanes};
    }
  };

  void lay_paths(const RunsByRange& filtered);
  Merge choose_merge(const RunsByRange& filtered) const;
  bool has_unfiltered_below(HashRange range) const;
  const std::vector<Probe>& path_of(uint64_t hash) const {
    return paths_[HashRange::holding(hash, depth_).prefix];
  }
  uint8_t unfiltered_depth() const { return unfiltered_.rbegin()->first.depth; }
  std::vector<const Run*> unfiltered_over(uint64_t hash) const;

  Runs runs_;
  RunsByRange unfiltered_;
  Merge next_merge_;
  size_t crowding_ = 0;
  uint8_t depth_ = 0;                      // Of the deepest run with a filter.
  std::vector<std::vector<Probe>> paths_;  // For each range of that depth, the filters over it.
};

}  // namespace pledger::store
