#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLeaves = "tree.leaves";
constexpr std::string_view kNodes = "tree.nodes";

Bytes key_of(ledger::Position position) { return ordered_key(position); }
Bytes key_of(const NodeId& node) { return ordered_key(node.end(), node.level); }

}  // namespace

std::vector<LateNode> late_nodes_in(const TreeStep& step) {
  std::vector<LateNode> nodes;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    NodeId right = NodeId::above(step.first(), level);
    right.index |= 1;
    if (step.is_complete(right) && right.sibling().begin() < step.first())
      nodes.push_back({right, step.complete_node(right)});
  }
  return nodes;
}

std::vector<LateNode> late_nodes_in_gap(const TreeStep& last, ledger::Position first) {
  std::vector<LateNode> nodes;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    NodeId right = NodeId::above(last.frontier().size, level);
    right.index |= 1;
    if (right.end() <= first) nodes.push_back({right, last.open_node(right)});
  }
  return nodes;
}

KeptLeaf KeptLeaf::in(const TreeStep& step, ledger::Position position,
                      std::span<const ledger::TreeHash> lowest) {
  KeptLeaf leaf{position, step.frontier().size};
  std::optional<NodeId> partly_filled;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(position, level).sibling();
    if (step.is_complete(sibling)) {
      leaf.siblings.push_back(level < lowest.size() ? lowest[level] : step.complete_node(sibling));
    } else if (sibling.begin() < leaf.tree_size) {
      partly_filled = sibling;
    }
  }
  if (partly_filled) leaf.siblings.push_back(step.open_node(*partly_filled));
  return leaf;
}

std::optional<ledger::TreePath> KeptLeaf::first_path() const {
  ledger::TreePath path;
  std::vector<size_t> levels;  // Of `siblings`.
  std::optional<size_t> partly_filled;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(position, level).sibling();
    path[level] = ledger::empty_subtree(level);
    if (sibling.end() <= tree_size) {
      levels.push_back(level);
    } else if (sibling.begin() < tree_size) {
      partly_filled = level;
    }
  }
  if (partly_filled) levels.push_back(*partly_filled);
  if (position >= tree_size || levels.size() != siblings.size()) return std::nullopt;
  for (size_t at = 0; at < levels.size(); ++at) path[levels[at]] = siblings[at];
  return path;
}

Result<> SparseTree::load() {
  auto leaves = store_.list_as<KeptLeaf>(kLeaves);
  PLEDGER_TRY(leaves);
  for (KeptLeaf& leaf : *leaves) leaves_[leaf.position] = std::move(leaf);
  const auto nodes = store_.list_as<LateNode>(kNodes);
  PLEDGER_TRY(nodes);
  for (const LateNode& node : *nodes) late_.emplace(node.id, node.hash);
  return {};
}

Result<> SparseTree::erase_saved() {
  unsaved_.clear();
  return store_.clear({kLeaves, kNodes});
}

void SparseTree::add(std::span<const LateNode> nodes) {
  for (const auto& [id, hash] : nodes) {
    if (has_leaf_under(id.sibling()) && late_.emplace(id, hash).second) unsaved_.push_back(id);
  }
}

void SparseTree::keep(KeptLeaf leaf) {
  store_.put(kLeaves, key_of(leaf.position), encode(leaf));
  const ledger::Position position = leaf.position;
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

void SparseTree::look_ahead(const TreeStep& step) {
  for (const auto& [id, hash] : late_nodes_in(step)) ahead_[{id.end(), id.level}] = hash;
}

void SparseTree::keep_ahead(KeptLeaf leaf) {
  const ledger::Position position = leaf.position;
  leaves_ahead_[position] = std::move(leaf);
}

void SparseTree::forget_ahead(ledger::Position end) {
  leaves_ahead_.erase(leaves_ahead_.begin(), leaves_ahead_.lower_bound(end));
  ahead_.erase(ahead_.begin(), ahead_.upper_bound({end, ledger::kTreeDepth}));
}

const ledger::TreeHash& SparseTree::late_node(const NodeId& id) const {
  const auto kept = late_.find(id);
  return kept != late_.end() ? kept->second : ahead_.at({id.end(), id.level});
}

ledger::TreePath SparseTree::path(ledger::Position position, const TreeStep& step) const {
  const KeptLeaf& leaf = (leaves_.contains(position) ? leaves_ : leaves_ahead_).at(position);
  ledger::TreePath path;
  size_t early = 0;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    const NodeId sibling = NodeId::above(position, level).sibling();
    if (sibling.end() <= leaf.tree_size) {
      path[level] = leaf.siblings.at(early++);
    } else {
      path[level] = step.is_complete(sibling) ? late_node(sibling) : step.open_node(sibling);
    }
  }
  return path;
}

WriteBatch::Tables SparseTree::unsaved_rows() const {
  WriteBatch::Tables rows;
  for (const NodeId& id : unsaved_) {
    const auto node = late_.find(id);
    if (node != late_.end())
      rows[std::string(kNodes)][key_of(id)] = encode(LateNode{id, node->second});
  }
  return rows;
}

void SparseTree::save() {
  for (const auto& [table, rows] : unsaved_rows()) store_.write_all(table, rows);
  unsaved_.clear();
}

bool SparseTree::has_leaf_under(const NodeId& node) const {
  const auto leaf = leaves_.lower_bound(node.begin());
  return leaf != leaves_.end() && leaf->first < node.end();
}

}  // namespace pledger::wallet
