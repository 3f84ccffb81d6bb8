#include "ledger/tree.h"

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

bool is_right_child(Position position, size_t level) { return ((position >> level) & 1) != 0; }

TreeHash grow(const Frontier& frontier, size_t level, const TreeHash& node) {
  return is_right_child(frontier.size, level) ? parent_of(frontier.left[level], node)
                                              : parent_of(node, empty_subtree(level));
}

}  // namespace

TreeHash parent_of(const TreeHash& left, const TreeHash& right) {
  return crypto::hash<TreeHash>("pledger.node", left, right);
}

const TreeHash& empty_subtree(size_t level) {
  static const auto empty = [] {
    std::array<TreeHash, kTreeDepth + 1> nodes;
    for (size_t i = 1; i < nodes.size(); ++i) nodes[i] = parent_of(nodes[i - 1], nodes[i - 1]);
    return nodes;
  }();
  return empty.at(level);
}

std::optional<Root> root_from_path(const TreeHash& leaf, Position position, const TreePath& path) {
  if (position >> kTreeDepth != 0) return std::nullopt;
  TreeHash node = leaf;
  for (size_t level = 0; level < kTreeDepth; ++level) {
    node = is_right_child(position, level) ? parent_of(path[level], node)
                                           : parent_of(node, path[level]);
  }
  return Root{node.bytes};
}

void Frontier::append(const TreeHash& leaf) {
  append(leaf, [](const TreeHash&) {});
}

void Frontier::append(const TreeHash& leaf, absl::FunctionRef<void(const TreeHash&)> on_node) {
  PLEDGER_CHECK((size + 1) >> kTreeDepth == 0);
  TreeHash node = leaf;
  size_t level = 0;
  for (; is_right_child(size, level); ++level) {
    on_node(node);
    node = parent_of(std::exchange(left[level], {}), node);
  }
  on_node(node);
  left[level] = node;
  ++size;
}

void Frontier::skip_to(uint64_t new_size) {
  PLEDGER_CHECK(new_size >= size && new_size >> kTreeDepth == 0);
  if (new_size == size) return;
  const TreePath open = edge();
  for (size_t level = 0; level < kTreeDepth; ++level) {
    const uint64_t passed = (new_size >> level) - (size >> level);
    if (!is_right_child(new_size, level)) {
      left[level] = {};
    } else if (passed > 0) {
      left[level] = passed == 1 ? open[level] : empty_subtree(level);
    }
  }
  size = new_size;
}

TreePath Frontier::edge() const {
  TreePath nodes;
  for (size_t level = 1; level < kTreeDepth; ++level) {
    nodes[level] = grow(*this, level - 1, nodes[level - 1]);
  }
  return nodes;
}

Root Frontier::root_above(const TreePath& edge) const {
  return {grow(*this, kTreeDepth - 1, edge.back()).bytes};
}

}  // namespace pledger::ledger
