// The append-only Merkle tree over all committed records.
#pragma once

#include <absl/functional/function_ref.h>

#include "ledger/types.h"

namespace pledger::ledger {

// 2^48 leaves last 400 years at 20,000 a second.
inline constexpr size_t kTreeDepth = 48;

// A leaf's siblings, from level 0 up.
using TreePath = std::array<TreeHash, kTreeDepth>;

TreeHash parent_of(const TreeHash& left, const TreeHash& right);
const TreeHash& empty_subtree(size_t level);
// None for a position beyond the tree, or one leaf would have many.
std::optional<Root> root_from_path(const TreeHash& leaf, Position position, const TreePath& path);

// Enough of the tree to append to it: left[level] is a complete subtree that awaits its right
// sibling where that bit of `size` is set, and zero elsewhere.
struct Frontier {
  uint64_t size = 0;
  TreePath left;

  void append(const TreeHash& leaf);
  // `on_node` gets the leaf, and then each node above it that it completes.
  void append(const TreeHash& leaf, absl::FunctionRef<void(const TreeHash&)> on_node);
  // Leaves the leaves up to there empty for good, which does not change the root.
  void skip_to(uint64_t new_size);
  // For each level, the node that holds the first free position, padded with empty subtrees.
  TreePath edge() const;
  Root root() const { return root_above(edge()); }
  Root root_above(const TreePath& edge) const;
  bool operator==(const Frontier&) const = default;
};

}  // namespace pledger::ledger
