// How the note tree grew from one seal to the next.
#pragma once

#include <vector>

#include "ledger/tree.h"

namespace pledger::wallet {

struct NodeId {
  uint8_t level = 0;
  uint64_t index = 0;
  auto operator<=>(const NodeId&) const = default;

  ledger::Position begin() const { return index << level; }
  ledger::Position end() const { return (index + 1) << level; }
  NodeId sibling() const { return {level, index ^ 1}; }
  static NodeId above(ledger::Position leaf, size_t level) {
    return {static_cast<uint8_t>(level), leaf >> level};
  }
};

class TreeStep {
 public:
  explicit TreeStep(const ledger::Frontier& before = {}, std::vector<ledger::TreeHash> leaves = {});

  ledger::Position first() const { return before_.size; }
  const ledger::Frontier& frontier() const { return after_; }
  ledger::Root root() const { return after_.root_above(edge_); }

  bool is_complete(const NodeId& node) const { return node.end() <= after_.size; }
  // A node that this step completed, or a left sibling of one of its leaves' ancestors.
  const ledger::TreeHash& complete_node(const NodeId& node) const;
  // A node that is not complete, padded with empty subtrees.
  const ledger::TreeHash& open_node(const NodeId& node) const;

 private:
  ledger::Frontier before_;
  ledger::Frontier after_;
  ledger::TreePath edge_;
  std::vector<ledger::TreeHash> completed_;  // Level after level, from the leaves up.
  std::array<uint32_t, ledger::kTreeDepth> level_starts_{};
};

}  // namespace pledger::wallet
