#include "order/quorum.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"

namespace pledger::order {

void Tally::add(Standing standing) {
  ++all;
  trusted += standing == Standing::trusted;
  blank += standing == Standing::blank;
}

size_t Quorum::doubtful(const Tally& tally) const {
  return std::max(tally.blank, std::min((voters - 1) / 2, old_disks + tally.blank));
}

bool Quorum::is_met_by(const Tally& tally) const {
  if (tally.trusted >= majority()) return true;
  return tally.all >= majority() && tally.all > voters - majority() + doubtful(tally);
}

uint64_t Quorum::highest_supported(std::span<Support> supports) const {
  std::ranges::sort(supports, std::greater{}, &Support::to);
  // Support has a lower end too, so a lower value may fail where a higher one passes.
  for (size_t rank = majority() - 1; rank < supports.size(); ++rank) {
    const uint64_t value = supports[rank].to;
    Tally tally;
    for (const Support& support : supports) {
      if (support.from <= value && value <= support.to) tally.add(support.standing);
    }
    if (is_met_by(tally)) return value;
  }
  return 0;
}

size_t witnesses_needed(size_t old_voters, size_t new_voters, size_t old_disks) {
  const Quorum before{old_voters, old_disks};
  const size_t most = Quorum{std::max(old_voters, new_voters), old_disks}.doubtful({});
  return std::min(old_voters, before.majority() + most - before.doubtful({}));
}

JointQuorum::JointQuorum(const Membership& membership, NodeId old_disks) {
  for (const NodeIds* voters : {&membership.voters, &membership.next}) {
    if (!voters->empty()) sets_.push_back({voters, {voters->size(), old_disks}});
  }
  PLEDGER_CHECK(!sets_.empty());
}

Tally JointQuorum::Set::tally(StandingOf standing_of) const {
  Tally tally;
  for (const NodeId id : *voters) {
    if (const auto standing = standing_of(id)) tally.add(*standing);
  }
  return tally;
}

bool JointQuorum::is_met_by(StandingOf standing_of) const {
  return std::ranges::all_of(
      sets_, [&](const Set& set) { return set.quorum.is_met_by(set.tally(standing_of)); });
}

std::optional<NodeId> JointQuorum::shortfall(StandingOf standing_of) const {
  NodeId most = 0;
  for (const Set& set : sets_) {
    Tally tally = set.tally(standing_of);
    for (NodeId more = 1; !set.quorum.is_met_by(tally); ++more) {
      if (tally.all == set.voters->size()) return std::nullopt;
      tally.add(Standing::recovering);
      most = std::max(most, more);
    }
  }
  return most;
}

// One set may not support the other's highest value, so they lower it in turn until they agree.
uint64_t JointQuorum::highest_supported(SupportOf support_of) const {
  uint64_t value = UINT64_MAX;
  absl::InlinedVector<Support, 64> supports;
  for (size_t turn = 0, agreeing = 0; agreeing < sets_.size(); ++turn) {
    const Set& set = sets_[turn % sets_.size()];
    supports.clear();
    for (const NodeId id : *set.voters) {
      if (const auto one = support_of(id)) {
        supports.push_back({one->standing, one->from, std::min(one->to, value)});
      }
    }
    const uint64_t highest = set.quorum.highest_supported(supports);
    agreeing = std::exchange(value, highest) == highest ? agreeing + 1 : 1;
  }
  return value;
}

std::optional<NodeId> JointQuorum::margin(absl::FunctionRef<bool(NodeId)> counts) const {
  NodeId least = std::numeric_limits<NodeId>::max();
  for (const Set& set : sets_) {
    const size_t counted = std::ranges::count_if(*set.voters, counts);
    if (counted < set.quorum.majority()) return std::nullopt;
    least = std::min<NodeId>(least, counted - set.quorum.majority());
  }
  return least;
}

}  // namespace pledger::order
