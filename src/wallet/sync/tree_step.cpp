#include "wallet/sync/tree_step.h"

#include "base/check.h"
#include "ledger/tree_level.h"

namespace pledger::wallet {

// Level by level, no hash needs the one just before it, so many are made at once.
TreeStep::TreeStep(const ledger::Frontier& before, std::vector<ledger::TreeHash> leaves)
    : before_(before), after_{before.size + leaves.size()}, completed_(std::move(leaves)) {
  PLEDGER_CHECK(after_.size >> ledger::kTreeDepth == 0);
  completed_.reserve(2 * completed_.size() + ledger::kTreeDepth);  // So no node moves.
  for (size_t level = 1; level < ledger::kTreeDepth; ++level) {
    level_starts_[level] = completed_.size();
    auto children = std::span(completed_).subspan(level_starts_[level - 1]);
    if (children.empty()) continue;
    if (NodeId::above(first(), level - 1).is_right()) {
      completed_.push_back(ledger::parent_of(before.left[level - 1], children.front()));
      children = children.subspan(1);
    }
    const size_t pairs = children.size() / 2;
    completed_.resize(completed_.size() + pairs);
    ledger::parents_of(children.first(2 * pairs), std::span(completed_).last(pairs));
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
