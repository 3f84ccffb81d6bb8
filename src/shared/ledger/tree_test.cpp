#include "ledger/tree.h"

#include <gtest/gtest.h>

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

TreeHash leaf(uint64_t position) { return crypto::hash<TreeHash>("test.leaf", position); }

// The definition of the tree, with no frontier.
TreeHash node(size_t level, uint64_t index, uint64_t size) {
  if (index << level >= size) return empty_subtree(level);
  if (level == 0) return leaf(index);
  return parent_of(node(level - 1, 2 * index, size), node(level - 1, 2 * index + 1, size));
}

TEST(Tree, TheFrontierAgreesWithTheDefinition) {
  Frontier frontier;
  for (uint64_t size = 1; size <= 70; ++size) {
    frontier.append(leaf(size - 1));
    EXPECT_EQ(frontier.root().bytes, node(kTreeDepth, 0, size).bytes);
    EXPECT_EQ(frontier.edge()[3], node(3, size >> 3, size));
  }
}

TEST(Tree, APathHoldsForOnePositionOnly) {
  TreePath path;
  for (size_t level = 0; level < kTreeDepth; ++level) {
    path[level] = node(level, (uint64_t{5} >> level) ^ 1, 9);
  }
  const Root root{node(kTreeDepth, 0, 9).bytes};
  EXPECT_EQ(root_from_path(leaf(5), 5, path), root);
  EXPECT_NE(root_from_path(leaf(5), 4, path), root);
  EXPECT_FALSE(root_from_path(leaf(5), 5 + (uint64_t{1} << kTreeDepth), path));
}

}  // namespace
}  // namespace pledger::ledger
