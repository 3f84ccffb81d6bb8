#include "ledger/cover.h"

#include <gtest/gtest.h>

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

TreeHash numbered_leaf(Position position) { return crypto::hash<TreeHash>("test.leaf", position); }

Cover cover_over(Position begin, Position end) {
  Cover cover{begin};
  while (cover.end < end) cover.append(std::array{numbered_leaf(cover.end)});
  return cover;
}

TEST(Cover, JoinedCoversGiveTheFrontierOfTheirLeaves) {
  Frontier frontier;
  for (Position end = 0; end < 40; frontier.append(numbered_leaf(end++))) {
    for (Position middle = 0; middle <= end; ++middle) {
      Cover joined = cover_over(middle / 2, middle);
      joined.append(cover_over(middle, end));
      ASSERT_TRUE(joined.is_well_formed());
      ASSERT_EQ(joined, cover_over(middle / 2, end));
      Cover all = cover_over(0, middle / 2);
      all.append(joined);
      ASSERT_EQ(frontier_of(all), frontier);
      ASSERT_EQ(all, cover_of(frontier));
    }
  }
}

TEST(Cover, PaddingMatchesARecoverysSkip) {
  Cover cover = cover_over(0, 37);
  Frontier frontier = frontier_of(cover);
  cover.pad_to(5'000'000'000);
  frontier.skip_to(5'000'000'000);
  EXPECT_EQ(frontier_of(cover), frontier);
}

TEST(Cover, HoldsOnlyTheTrueLeafOfAPosition) {
  const Cover cover = cover_over(5, 43);
  for (Position position = 0; position < 50; ++position) {
    std::vector<TreeHash> siblings;
    for (NodeId node{0, position}; node.level < 6; node = node.parent()) {
      siblings.push_back(cover_over(node.sibling().begin(), node.sibling().end()).nodes.at(0));
    }
    EXPECT_EQ(cover.holds(numbered_leaf(position), position, siblings),
              position >= 5 && position < 43);
    EXPECT_FALSE(cover.holds(numbered_leaf(position ^ 1), position, siblings));
  }
  EXPECT_FALSE(cover.holds(numbered_leaf(16), 16, {}));
}

TEST(Cover, OneOfTheWrongLengthOrBeyondTheTreeIsMalformed) {
  EXPECT_FALSE((Cover{3, 5, {{}}}).is_well_formed());
  EXPECT_FALSE((Cover{5, 3}).is_well_formed());
  EXPECT_FALSE((Cover{0, Position{1} << kTreeDepth, {{}}}).is_well_formed());
}

}  // namespace
}  // namespace pledger::ledger
