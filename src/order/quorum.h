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
  size_t max_old_disks;
  // The operators' count of old disks. They cannot know of every disk that has made itself blank,
  // so those are added to it.
  std::optional<size_t> promised_old_disks;

  // How many of these voters may have forgotten a promise.
  size_t doubtful(const Tally& tally) const;
  size_t majority() const { return voters / 2 + 1; }

  // A majority of trusted voters, or so many that every majority has an intact disk among them.
  bool is_met_by(const Tally& tally) const;
  // The highest value that a quorum supports, or zero. Reorders `supports`.
  uint64_t highest_supported(std::span<Support> supports) const;
};

// The test for a membership. During a change it must pass in both sets, each with its own size and
// its own bound on old disks. Nodes that are in neither count for nothing.
class JointQuorum {
 public:
  // Each gives nothing for a voter that lends no support.
  using StandingOf = absl::FunctionRef<std::optional<Standing>(NodeId)>;
  using SupportOf = absl::FunctionRef<std::optional<Support>(NodeId)>;

  // `membership` must outlive this. Without `usual_old_disks` the bound is each set's largest
  // minority, and `promised_old_disks` can only lower it.
  JointQuorum(const Membership& membership, std::optional<NodeId> usual_old_disks,
              std::optional<NodeId> promised_old_disks = {});

  bool is_met_by(StandingOf standing_of) const;
  uint64_t highest_supported(SupportOf support_of) const;
  // How many of the voters that `counts` could be lost, with a majority of each set left. Nothing
  // if they are no majority now.
  std::optional<NodeId> margin(absl::FunctionRef<bool(NodeId)> counts) const;
  NodeId max_old_disks() const { return sets_.front().quorum.doubtful({}); }

 private:
  struct Set {
    const NodeIds* voters;
    Quorum quorum;
  };

  absl::InlinedVector<Set, 2> sets_;
};

}  // namespace pledger::order
