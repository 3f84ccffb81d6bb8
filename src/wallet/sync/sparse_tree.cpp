#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLeaves = "tree.leaves";
constexpr std::string_view kNodes = "tree.nodes";

Bytes key_of(ledger::Position position) { return ordered_key(position); }
Bytes key_of(const NodeId& node) { return ordered_key(node.end(), node.level); }

}  // namespace

Result<> SparseTree::load() {
  auto leaves = store_.list_as<Leaf>(kLeaves);
  PLEDGER_TRY(leaves);
  for (Leaf& leaf : *leaves) leaves_[leaf.position] = std::move(leaf);
  const auto nodes = store_.list_as<LateNode>(kNodes);
  PLEDGER_TRY(nodes);
  for (const LateNode& node : *nodes) late_.emplace(node.id, node.hash);
  return {};
}

Result<> SparseTree::erase_saved() {
  unsaved_.clear();
  return store_.clear({kLeaves, kNodes});
}

void SparseTree::advance(const TreeStep& step) {
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    NodeId right = NodeId::above(step.first(), level);
    right.index |= 1;
    if (step.is_complete(right) && has_leaf_under(right.sibling())) {
      late_.emplace(right, step.complete_node(right));
      unsaved_.push_back(right);
    }
  }
}

void SparseTree::skip(const TreeStep& last, ledger::Position first) {
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    NodeId right = NodeId::above(last.frontier().size, level);
    right.index |= 1;
    if (right.end() <= first && has_leaf_under(right.sibling())) {
      late_.emplace(right, last.open_node(right));
      unsaved_.push_back(right);
    }
  }
}

void SparseTree::keep(ledger::Position position, const TreeStep& step) {
  Leaf leaf{position, step.frontier().size};
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(position, level).sibling();
    if (step.is_complete(sibling)) leaf.siblings.push_back(step.complete_node(sibling));
  }
  store_.put(kLeaves, key_of(position), encode(leaf));
  leaves_[position] = std::move(leaf);
}

void SparseTree::forget(ledger::Position position) {
  if (leaves_.erase(position) == 0) return;
  store_.erase(kLeaves, key_of(position));
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId ancestor = NodeId::above(position, level);
    if (has_leaf_under(ancestor)) return;
    if (late_.erase(ancestor.sibling()) > 0) store_.erase(kNodes, key_of(ancestor.sibling()));
  }
}

ledger::TreePath SparseTree::path(ledger::Position position, const TreeStep& step) const {
  const Leaf& leaf = leaves_.at(position);
  ledger::TreePath path;
  size_t early = 0;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(position, level).sibling();
    if (sibling.end() <= leaf.tree_size) {
      path[level] = leaf.siblings.at(early++);
    } else {
      path[level] = step.is_complete(sibling) ? late_.at(sibling) : step.open_node(sibling);
    }
  }
  return path;
}

void SparseTree::save() {
  for (const NodeId& id : std::exchange(unsaved_, {})) {
    const auto node = late_.find(id);
    if (node != late_.end()) store_.put(kNodes, key_of(id), encode(LateNode{id, node->second}));
  }
}

bool SparseTree::has_leaf_under(const NodeId& node) const {
  const auto leaf = leaves_.lower_bound(node.begin());
  return leaf != leaves_.end() && leaf->first < node.end();
}

}  // namespace pledger::wallet
