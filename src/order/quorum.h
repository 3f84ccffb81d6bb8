// The one test that pre-votes, votes, commits and reads must pass.
#pragma once

#include <span>

#include "order/types.h"

namespace pledger::order {

// A set of distinct voters.
struct Tally {
  size_t all = 0;
  size_t trusted = 0;
  size_t blank = 0;

  void add(Standing standing);
};

// One voter's support for every value from `from` to `to`, such as the indexes that it holds.
struct Support {
  Standing standing;
  uint64_t from = 0;
  uint64_t to = 0;
};

struct Quorum {
  size_t voters;
  size_t max_old_disks;

  size_t majority() const { return voters / 2 + 1; }

  // A majority of trusted voters, or so many that every majority has an intact disk among them.
  bool is_met_by(const Tally& tally) const;
  // The highest value that a quorum supports, or zero. Reorders `supports`.
  uint64_t highest_supported(std::span<Support> supports) const;
};

}  // namespace pledger::order
