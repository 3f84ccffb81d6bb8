#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

TEST(Reads, ManyShareOneRound) {
  Running cluster(5);
  const size_t before = cluster.messages_sent();
  for (const NodeId id : cluster.all()) {
    for (int count = 0; count < 100; ++count) cluster.read(id);
  }
  cluster.run_for(10ms);
  for (const NodeId id : cluster.all()) EXPECT_EQ(cluster.node(id).reads_answered, 100);
  EXPECT_LT(cluster.messages_sent() - before, 40);
}

TEST(Reads, OneThatBeginsDuringASyncRidesOnItsAcknowledgement) {
  Solo follower(3);
  follower.hear({1}, 1, Append{.serial = 1});
  follower.syncs_at_once = false;
  follower.hear({1}, 1, Append{.serial = 2, .entries = {command_in(1)}});
  follower.sent.clear();
  const ReadId read = follower.core.read();
  follower.wait(1ms);
  follower.sync();
  ASSERT_EQ(follower.sent.size(), 1);
  EXPECT_EQ(follower.last<Ack>(1)->read, read);
}

TEST(Reads, ADeposedLeaderAndItsFollowersConfirmNothingUntilTheyRejoin) {
  Running cluster(5);
  const Nodes stale = cluster.leader_and_next(1);
  cluster.isolate(stale);
  for (const NodeId id : stale) cluster.read(id);
  ASSERT_TRUE(cluster.commits_on(cluster.all_but(stale)));
  for (const NodeId id : stale) EXPECT_EQ(cluster.node(id).reads_answered, 0);
  cluster.heal();
  cluster.run_for(500ms);
  for (const NodeId id : stale) EXPECT_EQ(cluster.node(id).reads_answered, 1);
}

TEST(Reads, OnlyAcknowledgementsOfALaterBroadcastConfirm) {
  Solo leader(3);
  leader.win({{1}, {2}});
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, leader.status().last);
  leader.wait(10ms);
  const uint64_t earlier = leader.last<Append>(1)->serial;
  const ReadId read = leader.core.read();
  leader.wait(10ms);
  leader.hear({1}, 1, Ack{.serial = earlier});
  EXPECT_FALSE(leader.confirmed);
  leader.hear_ack({1}, 0);
  EXPECT_EQ(leader.confirmed, (ConfirmedRead{read, leader.status().last}));
}

TEST(Reads, ANewLeaderWaitsForItsFirstCommit) {
  Solo leader(3, {.hard_state = {1}, .entries = {command_in(1)}});
  leader.win({{1}, {2}});
  leader.core.read();
  leader.wait(10ms);
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, 1);
  EXPECT_FALSE(leader.confirmed);
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, 2);
  EXPECT_EQ(leader.confirmed->index, 2);
}

}  // namespace
}  // namespace pledger::order::testing
