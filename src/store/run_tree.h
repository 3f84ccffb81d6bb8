// The saved nullifiers: runs arranged in a tree of hash ranges. When a range has four runs, they
// are merged and split among its four children. So every merge has the same small size however
// large the set grows, and a lookup meets only the runs on one path from the root.
#pragma once

#include "store/run.h"

namespace pledger::store {

// A value: copies share their runs.
class RunTree {
 public:
  using Runs = std::vector<std::shared_ptr<const Run>>;
  static constexpr size_t kRunsPerMerge = 4;

  static Result<RunTree> load(FileSystem& disk, std::span<const RunLabel> labels);

  void insert(Run run);
  void erase(const Run& run);
  std::vector<RunLabel> labels() const;

  // The runs of the range that has the most, oldest first.
  const Runs& most_crowded() const;

  // A run whose filter lets wanted[at] through.
  struct Suspect {
    size_t at = 0;
    const Run* run = nullptr;
  };
  std::vector<Suspect> suspects(std::span<const PackedEntry> wanted) const;

 private:
  std::vector<Runs> ranges_{1};  // By HashRange::index.
};

}  // namespace pledger::store
