#include "wallet/sync/tree_step.h"

#include "base/check.h"

namespace pledger::wallet {

// Level by level, no hash needs the one just before it, so the processor overlaps them.
TreeStep::TreeStep(const ledger::Frontier& before, std::vector<ledger::TreeHash> leaves)
    : before_(before), after_{before.size + leaves.size()}, completed_(std::move(leaves)) {
  PLEDGER_CHECK(after_.size >> ledger::kTreeDepth == 0);
  completed_.reserve(2 * completed_.size() + ledger::kTreeDepth);
  for (size_t level = 1; level < ledger::kTreeDepth; ++level) {
    level_starts_[level] = completed_.size();
    for (NodeId node = NodeId::above(first(), level); is_complete(node); ++node.index) {
      const NodeId left = NodeId::above(node.begin(), level - 1);
      completed_.push_back(ledger::parent_of(complete_node(left), complete_node(left.sibling())));
    }
  }
  find_frontier();
}

TreeStep TreeStep::over(const ledger::Frontier& before, const ledger::Cover& cover) {
  PLEDGER_CHECK(cover.begin == before.size && cover.is_well_formed());
  static const TreeStep none;
  TreeStep step = none;
  step.before_ = before;
  step.after_ = {cover.end};
  auto hash = cover.nodes.begin();
  for (NodeId node : cover.ids()) {
    step.covered_[node] = *hash++;
    for (; node.is_right(); node = node.parent()) {
      step.covered_[node.parent()] =
          ledger::parent_of(step.complete_node(node.sibling()), step.complete_node(node));
    }
  }
  step.find_frontier();
  return step;
}

void TreeStep::find_frontier() {
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(after_.size, level).sibling();
    if (is_complete(sibling)) after_.left[level] = complete_node(sibling);
  }
  edge_ = after_.edge();
}

const ledger::TreeHash& TreeStep::complete_node(const NodeId& node) const {
  PLEDGER_CHECK(is_complete(node));
  const uint64_t first_new = NodeId::above(first(), node.level).index;
  if (node.index >= first_new && !covered_.empty()) return covered_.at(node);
  if (node.index >= first_new)
    return completed_[level_starts_[node.level] + node.index - first_new];
  PLEDGER_CHECK(node.sibling().index == first_new);
  return before_.left[node.level];
}

const ledger::TreeHash& TreeStep::open_node(const NodeId& node) const {
  return node.begin() <= after_.size ? edge_[node.level] : ledger::empty_subtree(node.level);
}

}  // namespace pledger::wallet
