// How the note tree grew from one seal to the next.
#pragma once

#include <map>
#include <vector>

#include "ledger/cover.h"

namespace pledger::wallet {

using ledger::NodeId;

class TreeStep {
 public:
  explicit TreeStep(const ledger::Frontier& before = {}, std::vector<ledger::TreeHash> leaves = {});
  // It knows no node below those of the cover, which must begin where `before` ends.
  static TreeStep over(const ledger::Frontier& before, const ledger::Cover& cover);

  ledger::Position first() const { return before_.size; }
  const ledger::Frontier& frontier() const { return after_; }
  ledger::Root root() const { return after_.root_above(edge_); }

  bool is_complete(const NodeId& node) const { return node.end() <= after_.size; }
  // A node that this step completed, or a left sibling of one of its leaves' ancestors.
  const ledger::TreeHash& complete_node(const NodeId& node) const;
  // A node that is not complete, padded with empty subtrees.
  const ledger::TreeHash& open_node(const NodeId& node) const;

 private:
  void find_frontier();

  ledger::Frontier before_;
  ledger::Frontier after_;
  ledger::TreePath edge_;
  std::vector<ledger::TreeHash> completed_;  // Level after level, from the leaves up.
  std::array<uint32_t, ledger::kTreeDepth> level_starts_{};
  std::map<NodeId, ledger::TreeHash> covered_;  // In place of those two, for a step over a cover.
};

}  // namespace pledger::wallet
