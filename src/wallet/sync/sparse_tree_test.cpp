#include "wallet/sync/sparse_tree.h"

#include <gtest/gtest.h>

#include <random>

#include "crypto/hash.h"
#include "testing/seeds.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::wallet {
namespace {

ledger::TreeHash leaf_at(ledger::Position position) {
  return crypto::hash<ledger::TreeHash>("test.leaf", position);
}

class SparseTreeTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  void grow(size_t leaves) {
    std::vector<ledger::TreeHash> added;
    while (leaves-- > 0) whole.append(added.emplace_back(leaf_at(whole.size)));
    step = TreeStep(step.frontier(), std::move(added));
    ASSERT_EQ(step.frontier(), whole);
    tree->advance(step);
  }

  void reopen() {
    tree->save();
    loop.run_for(Store::kLinger);
    tree.emplace(store);
    ASSERT_TRUE(tree->load());
    step = TreeStep(step.frontier());
  }

  testing::VirtualLoop loop;
  std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>();
  Store store{loop, loop, storage};
  std::optional<SparseTree> tree{store};
  TreeStep step;
  ledger::Frontier whole;  // Grown leaf by leaf, as the ledger does.
};

TEST_P(SparseTreeTest, PathsGiveTheLedgersRootAndForgettingLeavesNothing) {
  std::mt19937 random(test_seed(GetParam()));
  std::vector<ledger::Position> kept;
  for (int seal = 0; seal < 100; ++seal) {
    const size_t leaves = 1 + random() % (random() % 8 == 0 ? 300 : 5);
    const bool skipped = random() % 4 == 0;
    grow(leaves);
    for (size_t row = 0; row < leaves && !skipped; row += 1 + random() % leaves) {
      if (random() % 2 == 0) tree->keep(kept.emplace_back(step.first() + row), step);
    }
    if (!kept.empty() && random() % 4 == 0) {
      std::swap(kept[random() % kept.size()], kept.back());
      tree->forget(kept.back());
      kept.pop_back();
    }
    if (random() % 10 == 0) reopen();
    const ledger::Root root = step.frontier().root();
    for (const ledger::Position position : kept) {
      ASSERT_EQ(ledger::root_from_path(leaf_at(position), position, tree->path(position, step)),
                root);
    }
  }
  reopen();
  EXPECT_GT(storage->size_bytes(), 0U);
  for (const ledger::Position position : kept) tree->forget(position);
  reopen();
  EXPECT_EQ(storage->size_bytes(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseTreeTest, ::testing::Range(0U, 8U));

}  // namespace
}  // namespace pledger::wallet
