#include "wallet/outbox/gathering.h"

#include <gtest/gtest.h>

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class GatheringTest : public ::testing::Test {
 public:
  // Eight commits a second.
  void commit_for(Duration span, Duration wait) {
    for (const Instant end = now + span; now < end; now += 125ms) gathering.on_commit(now, wait);
  }
  Duration time() const { return gathering.time(now, 1s, 0, 1); }
  void seal_for(Duration span, size_t per_second) {
    for (const Instant end = now + span; now < end; now += 250ms) {
      gathering.on_seal(now, per_second / 4, 250ms);
    }
  }

  Gathering gathering;
  Instant now{1h};
};

TEST_F(GatheringTest, AQueueWidensTheGapUntilItHasGone) {
  commit_for(5s, 20ms);
  const Duration usual = time();
  commit_for(2s, 400ms);
  EXPECT_GT(time(), 400ms);
  EXPECT_TRUE(gathering.is_ledger_busy(now));
  commit_for(60s, 5s);
  EXPECT_LT(time(), 600ms);
  commit_for(15s, 20ms);
  EXPECT_EQ(time(), usual);
  EXPECT_FALSE(gathering.is_ledger_busy(now));
}

TEST_F(GatheringTest, NeitherDistanceNorOneStallSlowsAWalletOfEightCores) {
  commit_for(60s, 250ms);
  EXPECT_FALSE(gathering.is_ledger_busy(now));
  commit_for(125ms, 3s);
  EXPECT_LT(time(), 125ms);
}

TEST_F(GatheringTest, CommitsThatCrossBetweenSitesOnceOrThreeTimesAreNoQueue) {
  commit_for(1s, 90ms);
  commit_for(10s, 265ms);
  EXPECT_EQ(time(), 50ms);
  commit_for(2s, 700ms);
  EXPECT_TRUE(gathering.is_ledger_busy(now));
}

TEST_F(GatheringTest, CommitsThatBecomeSlowerForGoodAreSoonNoQueue) {
  for (const Duration wait : {20ms, 160ms, 900ms}) {
    commit_for(80s, wait);
    EXPECT_EQ(time(), 50ms);
    EXPECT_FALSE(gathering.is_ledger_busy(now));
  }
  commit_for(2s, 4s);
  EXPECT_TRUE(gathering.is_ledger_busy(now));
}

TEST_F(GatheringTest, AQueueThatLastsIsNotTakenForDistanceWhileSomeCommitsAreQuick) {
  for (int swing = 0; swing < 30; ++swing) {
    commit_for(125ms, 20ms);
    commit_for(10s, 400ms);
    EXPECT_GT(time(), 400ms);
  }
}

TEST_F(GatheringTest, AFloodOnTheLedgerWidensTheGapAndThePeakDoesNot) {
  seal_for(10s, 3000);
  EXPECT_EQ(time(), 50ms);
  EXPECT_FALSE(gathering.is_ledger_busy(now));
  seal_for(3s, 15'000);
  EXPECT_GT(time(), 250ms);
  EXPECT_TRUE(gathering.is_ledger_busy(now));
  now += 2s;  // An idle ledger makes no seal.
  EXPECT_EQ(time(), 50ms);
}

TEST_F(GatheringTest, CatchingUpIsNoFlood) {
  for (int seal = 0; seal < 1000; ++seal) gathering.on_seal(now, 500, 250ms);
  EXPECT_EQ(time(), 50ms);
}

TEST_F(GatheringTest, ThinTransactionsStartSlowlyUntilSomeHaveCommitted) {
  EXPECT_GT(gathering.time(now, 1s, 4, 2), 200ms);
  EXPECT_EQ(gathering.time(now, 1s, 4, 30), 50ms);
  commit_for(500ms, 20ms);
  EXPECT_EQ(gathering.time(now, 1s, 4, 2), 50ms);
  now += 20s;
  EXPECT_GT(gathering.time(now, 1s, 4, 2), 200ms);
}

}  // namespace
}  // namespace pledger::wallet
