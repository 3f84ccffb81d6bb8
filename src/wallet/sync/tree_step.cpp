#include "wallet/sync/tree_step.h"

#include "base/check.h"

namespace pledger::wallet {

TreeStep::TreeStep(const ledger::Frontier& before) : before_(before), after_(before) {}

void TreeStep::append(const ledger::TreeHash& leaf) {
  after_.append(leaf, [this](size_t level, uint64_t, const ledger::TreeHash& node) {
    completed_.at(level).push_back(node);
  });
}

void TreeStep::finish() { edge_ = after_.edge(); }

const ledger::TreeHash& TreeStep::complete_node(const NodeId& node) const {
  const uint64_t first_new = NodeId::above(before_.size, node.level).index;
  if (node.index >= first_new) return completed_[node.level].at(node.index - first_new);
  PLEDGER_CHECK(node.sibling().index == first_new);
  return before_.left[node.level];
}

const ledger::TreeHash& TreeStep::open_node(const NodeId& node) const {
  return node.begin() <= after_.size ? edge_[node.level] : ledger::empty_subtree(node.level);
}

}  // namespace pledger::wallet
