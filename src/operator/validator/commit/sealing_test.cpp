// The times of seals, when validators' clocks are wrong.
#include <gtest/gtest.h>

#include "ledger/period_end.h"
#include "ledger/sample.h"
#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::days kFortyDays{40};

class SealTime : public ::testing::Test {
 protected:
  explicit SealTime(const Policy& policy = tiny_policy()) : story(5, 2, policy) {}

  void SetUp() override { ASSERT_TRUE(story.settle()); }

  // How far the next seal's time is ahead of the true time at which its transaction was sent.
  std::chrono::milliseconds next_seal_error() {
    story.loop.run_for(1s);
    const uint64_t sent_ms = story.loop.unix_time_ms();
    EXPECT_TRUE(story.fill_seals(story.leader(), 1));
    return std::chrono::milliseconds(static_cast<int64_t>(newest().unix_time_ms - sent_ms));
  }

  ledger::SealHeader newest() { return header(story.status(story.leader()).seal); }

  ledger::SealHeader header(ledger::SealNumber number) {
    const Bytes body = story.get(story.leader(), protocol::feed_path({number})).body;
    return ledger::read_header(protocol::split_feed_files(body).value().front()).value();
  }

  Story story;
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

class JumpingClocks : public SealTime {
 protected:
  JumpingClocks() : SealTime({.longest_clock_doubt = 30s}) {}

  void set_all(std::chrono::milliseconds error) {
    for (const ValidatorId id : story.cluster.all()) story.cluster.set_calendar_error(id, error);
  }
};

TEST_F(JumpingClocks, AJumpOfEveryClockThatDoesNotLastDatesNoSeal) {
  for (const std::chrono::milliseconds jump : {20 * 24 * 3600s, -20 * 24 * 3600s, 25s}) {
    set_all(jump);
    story.loop.run_for(10s);
    EXPECT_LT(abs(next_seal_error()), 300ms);
    EXPECT_NEAR(story.status(0).clock_error_ms, jump.count(), 300);
    set_all(0ms);
    story.loop.run_for(40s);
    EXPECT_LT(abs(next_seal_error()), 300ms);
  }
}

TEST_F(JumpingClocks, BriefJumpsDoNotAddUp) {
  for (int count = 0; count < 8; ++count) {
    set_all(count % 2 == 0 ? kFortyDays : 2 * kFortyDays);
    story.loop.run_for(20s);
  }
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

TEST_F(JumpingClocks, AJumpThatLastsIsFollowed) {
  set_all(kFortyDays);
  story.loop.run_for(31s);
  EXPECT_LT(abs(next_seal_error() - kFortyDays), 300ms);
  set_all(kFortyDays + 3s);
  story.loop.run_for(3s);
  EXPECT_LT(abs(next_seal_error() - kFortyDays - 3s), 300ms);
}

TEST_F(JumpingClocks, AFastClockThatIsPutRightCountsAsRightAtOnce) {
  const std::array fast{story.follower(0), story.follower(1)};
  for (const ValidatorId id : fast) story.cluster.set_calendar_error(id, kFortyDays);
  story.loop.run_for(31s);
  for (const ValidatorId id : fast) story.cluster.set_calendar_error(id, 0ms);
  story.loop.run_for(1s);
  for (const ValidatorId id : fast) story.cluster.set_calendar_error(id, kFortyDays);
  story.cluster.set_calendar_error(story.leader(), kFortyDays);
  story.loop.run_for(20s);
  for (const ValidatorId id : fast) story.cluster.set_calendar_error(id, 0ms);
  story.loop.run_for(15s);  // Only the leader's jump has lasted.
  for (const ValidatorId id : fast) story.cluster.set_calendar_error(id, kFortyDays);
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

TEST_F(JumpingClocks, ASlowClockThatTheMajorityNeedsCountsAsSoonAsItIsPutRight) {
  const ValidatorId slow = story.follower(2);
  next_seal_error();
  story.cluster.set_calendar_error(slow, -kFortyDays);
  story.loop.run_for(31s);
  for (const ValidatorId id : {story.follower(0), story.follower(1)}) story.cluster.kill(id);
  EXPECT_LT(next_seal_error(), -1s);
  story.cluster.set_calendar_error(slow, 0ms);
  EXPECT_LT(abs(next_seal_error()), 300ms);
}

class PeriodsEnd : public SealTime {
 protected:
  void name_an_end(std::chrono::milliseconds from_now) {
    end_ms = story.loop.unix_time_ms() + from_now.count();
    const ledger::Assign naming{ledger::kPeriodEndField, encode(ledger::Naming{++acts, end_ms})};
    ledger::Act act{
        {.sequence = acts, .steps = {ledger::Script{ledger::sample::kContract, {naming}}}}};
    for (const uint32_t governor : {0, 1}) {
      act.endorsements.push_back(
          endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(governor)));
    }
    ASSERT_TRUE(is_committed(story.call(story.leader(), act)));
    ASSERT_TRUE(story.settle());
  }

  // Commits a transaction, and gives the position after it.
  ledger::Position commit() {
    const ValidatorId id = story.leader();
    const protocol::Reply reply = story.call(id, story.transaction(story.newest_anchor(id)));
    EXPECT_TRUE(is_committed(reply));
    return reply.receipt.position + 1;
  }

  // How many records the first seal from the end covers, which must add none itself. Wallets
  // measure the interval between two ends by such seals' dates, so it must have the very time.
  ledger::Position records_of_the_period() {
    EXPECT_TRUE(story.settle());
    ledger::SealHeader last = newest();
    EXPECT_GE(last.unix_time_ms, end_ms);
    while (header(last.number - 1).unix_time_ms >= end_ms) last = header(last.number - 1);
    EXPECT_EQ(last.end, header(last.number - 1).end);
    EXPECT_EQ(last.unix_time_ms, end_ms);
    return last.end;
  }

  uint64_t acts = 0;
  uint64_t end_ms = 0;
};

TEST_F(PeriodsEnd, GetsAnEmptySealOnAnIdleLedger) {
  name_an_end(20s);
  const ledger::SealHeader before = newest();
  story.loop.run_for(60s);
  EXPECT_EQ(newest().number, before.number + 1);
  EXPECT_NEAR(newest().unix_time_ms, end_ms, 1000);
  EXPECT_EQ(records_of_the_period(), before.end);
}

TEST_F(PeriodsEnd, CoversWhatCommittedBeforeItAndNothingThatWasSentAfter) {
  for (const auto phase : {0ms, 1ms, 60ms, 125ms, 190ms, 249ms}) {
    name_an_end(2s + phase);
    ledger::Position in_time = 0;
    ledger::Position sent_in_time = 0;
    while (story.loop.unix_time_ms() < end_ms) {
      sent_in_time = commit();
      if (story.loop.unix_time_ms() < end_ms) in_time = sent_in_time;
    }
    commit();
    const ledger::Position covered = records_of_the_period();
    EXPECT_GE(covered, in_time);
    EXPECT_LE(covered, sent_in_time);
  }
}

TEST_F(PeriodsEnd, HoldsWhenEveryValidatorWasDownAtThatTime) {
  name_an_end(20s);
  const ledger::Position unsealed = commit();
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) story.cluster.kill(id);
  story.loop.run_for(60s);
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) story.cluster.start(id);
  ASSERT_TRUE(story.cluster.run_until_ready());
  commit();
  EXPECT_EQ(records_of_the_period(), unsealed);
}

}  // namespace
}  // namespace pledger::validator::testing
