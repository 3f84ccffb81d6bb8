// The core's promises, checked against everything that the nodes of a test cluster do.
#pragma once

#include <map>
#include <set>
#include <string>

#include "order/core.h"
#include "order/timeline.h"

namespace pledger::order::testing {

class Promises {
 public:
  explicit Promises(NodeId voters) : memberships_{{0, Membership::of_founders(voters)}} {}

  void on_durable(NodeId node, const Write& write);
  void on_leading(NodeId node, Nonce nonce, Term term);
  void on_committed(const Committed& committed, Index applied_before);
  void require(bool holds, const char* promise);

  const std::vector<Entry>& committed() const { return committed_; }
  Point point_at(Index index) const { return {index, index ? committed_[index - 1].term : 0}; }
  const Membership& membership_at(Index index) const {
    return std::prev(memberships_.upper_bound(index))->second;
  }
  const Roll& roll_at(Index index) const { return rolls_.at(index); }
  const Membership& membership() const { return memberships_.rbegin()->second; }
  size_t changes() const { return memberships_.size() / 2; }
  const std::set<std::string>& broken() const { return broken_; }
  bool has_rejoined(NodeId node, Index by) const;

 private:
  bool is_on_a_majority(Point point, const NodeIds& voters);

  std::map<Index, Membership> memberships_;  // Those that have committed.
  std::vector<Entry> committed_;
  std::map<std::pair<Index, Term>, std::set<NodeId>> ever_durable_;
  std::map<Term, Start> leaders_;
  std::set<std::string> broken_;
  Timeline<Roll> rolls_;
};

}  // namespace pledger::order::testing
