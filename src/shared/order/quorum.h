// The one test that pre-votes, votes, commits and reads must pass.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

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

// The test for one set of voters.
struct Quorum {
  size_t voters;
  size_t old_disks;  // At most, besides those that know themselves to be blank.

  // How many of these voters may have forgotten a promise. Old and blank disks together are taken
  // to be a minority.
  size_t doubtful(const Tally& tally) const;
  size_t majority() const { return voters / 2 + 1; }

  // A majority of trusted voters, or so many that every majority has an intact disk among them.
  bool is_met_by(const Tally& tally) const;
  // The highest value that a quorum supports, or zero. Reorders `supports`.
  uint64_t highest_supported(std::span<Support> supports) const;
};

// How many of the old voters must have logged a change before it ends. With fewer, those that
// missed it could be a quorum of the old set, together with as many old disks as the new set bears.
size_t witnesses_needed(size_t old_voters, size_t new_voters, size_t old_disks);

// The test for a membership. During a change it must pass in both sets. Nodes that are in neither
// count for nothing.
class JointQuorum {
 public:
  // Each gives nothing for a voter that lends no support.
  using StandingOf = absl::FunctionRef<std::optional<Standing>(NodeId)>;
  using SupportOf = absl::FunctionRef<std::optional<Support>(NodeId)>;

  // `membership` must outlive this.
  JointQuorum(const Membership& membership, NodeId old_disks);

  bool is_met_by(StandingOf standing_of) const;
  uint64_t highest_supported(SupportOf support_of) const;
  // How many of the voters that `counts` could be lost, with a majority of each set left. Nothing
  // if they are no majority now.
  std::optional<NodeId> margin(absl::FunctionRef<bool(NodeId)> counts) const;
  // How many more voters must lend theirs, with disks that are not blank. Nothing if too few are
  // left.
  std::optional<NodeId> shortfall(StandingOf standing_of) const;
  NodeId old_disks() const { return sets_.front().quorum.doubtful({}); }

 private:
  struct Set {
    const NodeIds* voters;
    Quorum quorum;

    Tally tally(StandingOf standing_of) const;
  };

  absl::InlinedVector<Set, 2> sets_;
};

}  // namespace pledger::order
