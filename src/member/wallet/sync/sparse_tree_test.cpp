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

TEST_P(SparseTreeTest, CoversKeepPathsUnderTheNewestRootWhileLeavesComeLate) {
  std::mt19937 random(test_seed(GetParam()));
  struct Waiting {
    TreeStep step;
    KeptLeaf leaf;
  };
  std::deque<Waiting> unsettled;
  std::vector<ledger::Position> kept;
  Store other_store{loop, loop, std::make_shared<MemoryStorage>()};
  SparseTree light(other_store);
  for (int seal = 0; seal < 100; ++seal) {
    const ledger::Frontier before = whole;
    grow(1 + random() % (random() % 8 == 0 ? 300 : 8));
    ledger::Cover cover{before.size};
    while (cover.end < whole.size) cover.append(std::array{leaf_at(cover.end)});
    const TreeStep covered = TreeStep::over(before, cover);
    ASSERT_EQ(covered.frontier(), whole);

    const ledger::Position hit = cover.begin + random() % (cover.end - cover.begin);
    tree->keep(hit, step);
    const ledger::TreePath fetched = tree->path(hit, step);
    const size_t levels = NodeId::covering(hit, cover.begin, cover.end).level;
    light.look_ahead(covered);
    unsettled.push_back({covered, KeptLeaf::in(covered, hit, std::span(fetched).first(levels))});
    for (; !unsettled.empty() && random() % 2 == 0; unsettled.pop_front()) {
      const auto& [settled, leaf] = unsettled.front();
      light.advance(settled);
      light.forget_ahead(settled.frontier().size);
      light.keep(leaf);
      kept.push_back(leaf.position);
    }
    for (const ledger::Position position : kept) {
      ASSERT_EQ(ledger::root_from_path(leaf_at(position), position, light.path(position, covered)),
                step.root());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseTreeTest, ::testing::Range(0U, 8U));

}  // namespace
}  // namespace pledger::wallet
