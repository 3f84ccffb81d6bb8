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

  void insert(Run run);
  void erase(const Run& run);
  std::vector<RunLabel> labels() const;

  // The runs of the range that has the most, oldest first.
  const Runs& most_crowded() const;

  template <class Visit>
  void for_each_run_over(uint64_t hash, Visit visit) const {
    for (uint8_t depth = 0;; ++depth) {
      const size_t index = HashRange::holding(hash, depth).index();
      if (index >= ranges_.size()) return;
      for (const auto& run : ranges_[index]) visit(*run);
    }
  }

 private:
  std::vector<Runs> ranges_{1};  // By HashRange::index.
};

}  // namespace pledger::store
