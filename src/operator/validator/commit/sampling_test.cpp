#include <gmock/gmock.h>

#include "protocol/routes.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

std::optional<Duration> pair_the_liars(ValidatorId from, ValidatorId to, ByteView bytes) {
  const bool is_lost = from == 4 && to != 3 && (is_a<CheckRequest>(bytes) || is_a<Ping>(bytes));
  return is_lost ? std::nullopt : std::optional(1ms);
}

// Validators 3 and 4 of five pass any proof, and sign each other's batches.
class TwoOperatorsLie : public ::testing::Test {
 protected:
  void SetUp() override {
    for (const ValidatorId id : {3, 4}) story_.restart_with(id, credulous_);
    story_.cluster.set_network(pair_the_liars);
    story_.loop.run_for(3s);
  }

  // It comes between two sound ones, early in a seal.
  void commit_a_forgery(ValidatorId last_origin = 2) {
    const ledger::SealNumber before = story_.status(0).seal;
    ASSERT_TRUE(is_committed(story_.call(0, story_.transaction())));
    ASSERT_TRUE(story_.loop.run_until([&] { return story_.status(0).seal > before; }, 1s));
    bad_seal_ = before + 2;
    forged_ = story_.transaction();
    forged_.proof = story_.transaction().proof;
    ASSERT_TRUE(is_committed(story_.call(1, story_.transaction())));
    ASSERT_TRUE(is_committed(story_.call(4, forged_)));
    ASSERT_TRUE(is_committed(story_.call(last_origin, story_.transaction())));
  }

  void expect_the_sound_ones_to_refuse() {
    story_.loop.run_for(3s);
    for (const ValidatorId id : story_.cluster.all()) {
      EXPECT_LT(story_.status(id).certified, bad_seal_);
      EXPECT_NE(story_.get(id, protocol::feed_path({bad_seal_})).status, 200);
    }
    for (const ValidatorId id : {0, 1, 2}) {
      EXPECT_FALSE(story_.status(id).serving);
      EXPECT_THAT(story_.status(id).problem.value_or(""),
                  HasSubstr("attested by validator-4 and validator-3"));
    }
  }

  const FixedVerdict credulous_{true};
  Story story_{5};
  ledger::Transaction forged_;
  ledger::SealNumber bad_seal_ = 0;
};

TEST_F(TwoOperatorsLie, TheirSealIsNeverCertifiedEvenAfterAllRestart) {
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  expect_the_sound_ones_to_refuse();
  for (const ValidatorId id : story_.cluster.all()) story_.cluster.kill(id);
  for (const ValidatorId id : story_.cluster.all()) story_.cluster.start(id);
  expect_the_sound_ones_to_refuse();
}

TEST_F(TwoOperatorsLie, OneThatFindsItConvincesThoseWhoseSampleMissedIt) {
  story_.cluster.policy().cores_for_sampling = 1e-9;
  for (const ValidatorId id : {1, 2}) {
    story_.cluster.kill(id);
    story_.cluster.start(id);
    ASSERT_TRUE(story_.settle());
  }
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  expect_the_sound_ones_to_refuse();
  EXPECT_EQ(story_.metric(1, "proofs_sampled_total"), 1);
}

// It has the seal on its disk, and went down before it had signed or heard anything.
TEST_F(TwoOperatorsLie, OneThatStartsWithTheirSealHearsOfTheHaltBeforeItSigns) {
  Cluster& cluster = story_.cluster;
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  expect_the_sound_ones_to_refuse();
  cluster.kill(2);
  ASSERT_TRUE(cluster.disk(2).remove(store::kBadProofName));
  cluster.start(2);
  expect_the_sound_ones_to_refuse();
}

TEST_F(TwoOperatorsLie, OneThatStartsWithTheirSealAndReachesOnlyThemDoesNotSign) {
  Cluster& cluster = story_.cluster;
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  expect_the_sound_ones_to_refuse();
  for (const ValidatorId id : {0, 1, 2}) cluster.kill(id);
  ASSERT_TRUE(cluster.disk(2).remove(store::kBadProofName));
  cluster.start(2);
  story_.loop.run_for(10s);
  for (const ValidatorId id : {2, 3, 4}) EXPECT_LT(story_.status(id).certified, bad_seal_);
  EXPECT_TRUE(story_.status(2).has_bad_proof);
}

// It gets the seal only after its return, from a quorum that it makes with the liars.
TEST_F(TwoOperatorsLie, OneThatSleptThroughItAndWhoseSampleMissesItDoesNotSign) {
  Cluster& cluster = story_.cluster;
  cluster.policy().cores_for_sampling = 1e-9;
  cluster.kill(2);
  cluster.start(2);
  ASSERT_TRUE(story_.settle() && story_.fill_seals(0, 1));
  cluster.pause(2);
  cluster.set_network([](ValidatorId from, ValidatorId to, ByteView bytes) {
    return to == 2 ? std::nullopt : pair_the_liars(from, to, bytes);
  });
  story_.loop.run_for(3s);
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery(0));
  story_.loop.run_for(1s);
  for (const ValidatorId id : {0, 1}) cluster.kill(id);
  cluster.heal();
  cluster.resume(2);
  story_.loop.run_for(10s);
  for (const ValidatorId id : {2, 3, 4}) EXPECT_LT(story_.status(id).certified, bad_seal_);
  EXPECT_TRUE(story_.status(2).has_bad_proof);
}

TEST_F(TwoOperatorsLie, ThoseThatHaveHaltedHelpToCommitNothing) {
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  story_.loop.run_for(1s);
  ASSERT_TRUE(story_.status(0).has_bad_proof);
  EXPECT_FALSE(is_committed(story_.call(4, story_.transaction())));
}

TEST(Sampling, ALeaderThatHaltsAloneLeavesTheLeadToAnother) {
  const FixedVerdict faulty(false);
  Story story(3, 1);
  const ValidatorId halting = story.follower();
  story.restart_with(halting, faulty);
  for (int tries = 0; tries < 20 && story.leader() != halting; ++tries) {
    story.cluster.cut_off({story.leader()});
    story.loop.run_for(2s);
    story.cluster.heal();
    ASSERT_TRUE(story.settle());
  }
  ASSERT_EQ(story.leader(), halting);
  ASSERT_TRUE(is_committed(story.call(story.follower(), story.transaction())));
  story.loop.run_for(3s);
  ASSERT_TRUE(story.status(halting).has_bad_proof);
  EXPECT_NE(story.status(halting).order.role, order::Role::leader);
  EXPECT_TRUE(is_committed(story.call((halting + 1) % 3, story.transaction())));
}

TEST_F(TwoOperatorsLie, ARecoveryGoesOnWithoutThemAndTheirForgery) {
  ASSERT_NO_FATAL_FAILURE(commit_a_forgery());
  story_.loop.run_for(12s);
  EXPECT_THAT(story_.status(0).needs_recovery.value_or(""), HasSubstr("bad proof"));
  Cluster& cluster = story_.cluster;
  cluster.heal();
  cluster.kill(0);
  const RecoveryAct act =
      enacted(cluster, draft_at(cluster, 0, {.without = {"validator-3", "validator-4"}}).value());
  for (const ValidatorId id : {1, 2, 3, 4}) cluster.kill(id);
  for (const ValidatorId id : {0, 1, 2}) {
    ASSERT_TRUE(install_at(cluster, id, act));
    cluster.start(id);
  }
  ASSERT_TRUE(story_.settle() && story_.fill_seals(0, 3));
  ledger::Transaction rightful = story_.transaction(story_.newest_anchor(0));
  rightful.statement.nullifiers = forged_.statement.nullifiers;
  EXPECT_TRUE(is_committed(story_.call(0, story_.proved(rightful))));
}

TEST(Sampling, FalseWordOfABadProofStopsNothing) {
  Story story(3);
  const ValidatorId liar = story.follower();
  for (const ledger::SealNumber ahead : {1, 1, 1000}) {
    const ledger::Transaction sound = story.transaction();
    const BadProofFound word{story.status(liar).seal + ahead, ledger::id_of(sound.statement)};
    for (const ValidatorId id : story.cluster.all()) {
      story.cluster.node(id).receive(liar, *encode_message(word));
    }
    ASSERT_TRUE(is_committed(story.call(story.leader(), sound)));
    story.loop.run_for(300ms);
    EXPECT_EQ(story.status(story.leader()).certified, story.status(story.leader()).seal);
  }
  EXPECT_EQ(story.metric(story.leader(), "bad_messages_total"), 1);
}

TEST(Sampling, KeepsToItsShareOfACoreAndIsNotThinnedByRefusedRecords) {
  Policy policy;
  policy.cores_for_sampling = 0.025;  // 12.5 proofs a second.
  Story story(3, 2, policy);
  const auto send_for_ten_seconds = [&](const std::function<ledger::Transaction()>& next) {
    for (int sent = 0; sent < 1000; ++sent) {
      story.cluster.call(0, next(), [](protocol::Reply) {});
      story.loop.run_for(10ms);
    }
  };
  const ledger::Transaction first = story.transaction();
  ASSERT_TRUE(is_committed(story.call(0, first)));
  send_for_ten_seconds([&] { return story.transaction(); });
  EXPECT_THAT(story.metric(1, "proofs_sampled_total"),
              ::testing::AllOf(::testing::Ge(80), ::testing::Le(128)));
  EXPECT_NEAR(story.metric(1, "sample_chance"), 0.1, 0.01);

  send_for_ten_seconds([&] {
    ledger::Transaction again = story.transaction();
    again.statement.nullifiers = first.statement.nullifiers;
    return story.proved(again);
  });
  EXPECT_EQ(story.metric(1, "sample_chance"), 1);
}

}  // namespace
}  // namespace pledger::validator::testing
