// The times of seals, when validators' clocks are wrong.
#include <gtest/gtest.h>

#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::days kFortyDays{40};

class SealTime : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(story.settle()); }

  // How far the next seal's time is ahead of the true time at which its transaction was sent.
  std::chrono::milliseconds next_seal_error() {
    story.loop.run_for(1s);
    const uint64_t sent_ms = story.loop.unix_time_ms();
    EXPECT_TRUE(story.fill_seals(story.leader(), 1));
    return std::chrono::milliseconds(static_cast<int64_t>(newest().unix_time_ms - sent_ms));
  }

  ledger::SealHeader newest() {
    const ValidatorId id = story.leader();
    const std::string path = protocol::feed_path({story.status(id).seal});
    const Bytes body = story.get(id, path).body;
    return ledger::read_header(protocol::split_feed_files(body).value().front()).value();
  }

  Story story{5};
};

TEST_F(SealTime, AMinorityOfFastClocksWithTheLeadersDatesNoSeal) {
  story.cluster.set_calendar_error(story.leader(), kFortyDays);
  story.cluster.set_calendar_error(story.follower(), kFortyDays);
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

TEST_F(SealTime, ClocksThatAreFastOneAfterAnotherDoNotAddUp) {
  const ValidatorId first = story.follower();
  story.cluster.set_calendar_error(first, kFortyDays);
  story.loop.run_for(1s);
  story.cluster.kill(first);
  story.loop.run_for(1s);
  story.cluster.set_calendar_error(story.leader(), kFortyDays);
  story.cluster.set_calendar_error(story.follower(1), kFortyDays);
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

TEST_F(SealTime, ASlowClockHoldsTimeBackOnlyWhileTheMajorityNeedsIt) {
  story.cluster.set_calendar_error(story.leader(), -kFortyDays);
  EXPECT_LT(abs(next_seal_error()), 300ms);

  const uint64_t before_ms = newest().unix_time_ms;
  story.cluster.kill(story.follower(0));
  story.cluster.kill(story.follower(1));
  next_seal_error();
  EXPECT_EQ(newest().unix_time_ms, before_ms + 1);

  story.cluster.set_calendar_error(story.leader(), 0ms);
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

TEST_F(SealTime, OnlyTheValidatorWithTheWrongClockSaysSo) {
  const ValidatorId wrong = story.follower();
  story.cluster.set_calendar_error(wrong, -1h);
  story.cluster.pause(story.follower(1));
  story.loop.run_for(10s);
  story.cluster.resume(story.follower(1));
  for (int step = 0; step < 40; ++step) {
    story.loop.run_for(50ms);
    for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
      EXPECT_NEAR(story.status(id).clock_error_ms, id == wrong ? -3'600'000 : 0, 300);
    }
  }
  EXPECT_NEAR(story.metric(wrong, "clock_error_seconds"), -3600, 1);

  story.cluster.set_calendar_error(wrong, 0ms);
  story.loop.run_for(1s);
  EXPECT_EQ(story.status(wrong).clock_error_ms, 0);
}

TEST_F(SealTime, AnIdleLedgerClosesOneEmptySealWhenAsked) {
  ASSERT_TRUE(story.fill_seals(story.leader(), 1));
  story.loop.run_for(60s);
  const ledger::SealHeader before = newest();
  const uint64_t asked_ms = story.loop.unix_time_ms();
  for (const ledger::SealNumber wanted : {1, 1, 3}) {
    story.call(story.follower(), protocol::Confirm{before.number + wanted});
    story.loop.run_for(1s);
  }
  EXPECT_EQ(newest().number, before.number + 1);
  EXPECT_EQ(newest().end, before.end);
  EXPECT_NEAR(newest().unix_time_ms, asked_ms, 300);
}

}  // namespace
}  // namespace pledger::validator::testing
