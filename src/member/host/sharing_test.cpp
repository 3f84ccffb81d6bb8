#include <gtest/gtest.h>

#include "host/allowances.h"
#include "host/turns.h"

namespace pledger::host {
namespace {

TEST(Turns, OnlySoManyOverlapAndEachComesInOrder) {
  constexpr std::chrono::seconds kLength{1};
  Turns turns(2, kLength);
  const Instant now = Instant() + 100 * kLength;
  for (const int round : {0, 0, 1, 1, 2})
    EXPECT_EQ(turns.book(now), std::pair(now + round * kLength, now + (round + 1) * kLength));
  EXPECT_EQ(turns.book(now + 9 * kLength).first, now + 9 * kLength);
}

TEST(SlotsBySource, OneThatHasTakenAllItsOwnLeavesTheOthersTheirs) {
  SlotsBySource slots(2);
  std::vector held{slots.take("guesser").value(), slots.take("guesser").value()};
  EXPECT_FALSE(slots.take("guesser"));
  EXPECT_TRUE(slots.take("clerk"));
  held.pop_back();
  EXPECT_TRUE(slots.take("guesser"));
}

}  // namespace
}  // namespace pledger::host
