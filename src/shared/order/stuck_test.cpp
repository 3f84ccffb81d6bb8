// Disks that hang and hosts that cannot apply commits, neither of which reports an error.
#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

constexpr Conditions kTenMillisecondsApart{.delay = 10ms, .sync = 1ms};

void slow_syncs_of(Running& cluster, NodeId slow, Duration span) {
  cluster.extra_sync = [=](NodeId id) { return id == slow ? span : 0ms; };
}

TEST(StuckDisk, AFollowerWhoseSyncsHangOrCrawlBlocksNoElection) {
  for (const Duration sync : {Duration(4s), Duration(1h)}) {
    Running cluster(5, 1, kTenMillisecondsApart);
    const Nodes first = cluster.leader_and_next(1);
    slow_syncs_of(cluster, first[1], sync);
    cluster.load(100ms, 20ms);
    cluster.crash(first[0]);
    EXPECT_TRUE(cluster.commits_on(cluster.all_but(first), 2s));
  }
}

TEST(StuckDisk, AFollowerWhoseDiskHangsWhileTheLedgerIsIdleCostsOneRound) {
  Running cluster(5, 1, kTenMillisecondsApart);
  const Nodes first = cluster.leader_and_next(1);
  slow_syncs_of(cluster, first[1], 1h);
  cluster.crash(first[0]);
  EXPECT_TRUE(cluster.commits_on(cluster.all_but(first), 2s));
}

TEST(StuckDisk, AFollowerWhoseDiskHangsBacksNoCandidateThatTheOthersRefuse) {
  Running cluster(3, 1, kTenMillisecondsApart);
  const Nodes first = cluster.leader_and_next(2);
  slow_syncs_of(cluster, first[1], 1h);
  cluster.load(4s, 100ms);
  // Only the leader gets this entry, so only the leader can be elected.
  cluster.isolate({first[0]});
  ASSERT_TRUE(cluster.propose(first[0]));
  cluster.run_for(20ms);
  cluster.pause(first[0], 1s);
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on({first[0], first[2]}, 10s));
}

TEST(StuckDisk, AClusterWhoseDisksAllCrawlStillElectsAndCommits) {
  Running cluster(5, 1, kTenMillisecondsApart);
  const NodeId first = *cluster.leader();
  cluster.conditions.sync = 4s;
  cluster.crash(first);
  EXPECT_TRUE(cluster.commits_on(cluster.all_but({first}), 60s));
}

TEST(StuckDisk, ADiskThatHangsWhileTheLedgerIsIdleCountsInNoMargin) {
  for (const size_t place : {0, 1}) {  // The leader's, and a follower's.
    Running cluster(3);
    const Nodes first = cluster.leader_and_next(2);
    const Index last = cluster.status(first[2]).last;
    cluster.run_for(10s);
    EXPECT_EQ(cluster.status(first[2]).may_fail, 1);
    EXPECT_EQ(cluster.status(first[2]).last, last);
    slow_syncs_of(cluster, first[place], 20s);
    cluster.run_for(6s);
    EXPECT_TRUE(cluster.status(first[place]).is_stuck);
    EXPECT_EQ(cluster.status(first[2]).may_fail, 0);
    slow_syncs_of(cluster, first[place], 0s);
    cluster.run_for(20s);
    EXPECT_EQ(cluster.status(first[2]).may_fail, 1);
  }
}

TEST(StuckDisk, AFollowerThatSavesNothingCountsInNoMargin) {
  Running cluster(3);
  const Nodes first = cluster.leader_and_next(2);
  EXPECT_EQ(cluster.status(first[0]).may_fail, 1);
  slow_syncs_of(cluster, first[1], 1h);
  cluster.load(4s, 100ms);
  EXPECT_EQ(cluster.status(first[0]).may_fail, 0);
  EXPECT_EQ(cluster.status(first[2]).may_fail, 0);
  EXPECT_TRUE(cluster.status(first[1]).is_stuck);
  EXPECT_FALSE(cluster.status(first[2]).is_stuck);
  EXPECT_FALSE(cluster.status(first[0]).commits_are_stuck);

  cluster.crash(first[2]);
  cluster.load(4s, 100ms);
  EXPECT_TRUE(cluster.status(first[0]).commits_are_stuck);
}

TEST(StuckDisk, AnEntryIsGivenToTheHostEvenIfAnEarlierWriteHasJustFailed) {
  Running cluster(3);
  const NodeId leader = *cluster.leader();
  Cluster::Node& node = cluster.node(leader);
  node.is_disk_full = true;
  ASSERT_TRUE(cluster.propose(leader));
  cluster.run_for(500us);
  ASSERT_TRUE(cluster.propose(leader));
  cluster.touch(leader).write_failed();
  cluster.run_for(1s);
  EXPECT_EQ(node.unsynced.size(), 2U);
}

TEST(StuckHost, ALeaderThatCannotApplyCommitsResignsAndIsNotElectedAgain) {
  Running cluster(3);
  const NodeId first = *cluster.leader();
  cluster.touch(first).set_host_busy_since(cluster.now());
  cluster.run_for(2s);
  EXPECT_EQ(cluster.leader(), first);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.leader());
  EXPECT_NE(cluster.leader(), first);

  // With its turn first and its vote needed, it still leaves the lead to the sound one.
  for (int round = 0; round < 4; ++round) {
    const NodeId sound = *cluster.leader();
    cluster.pause(sound, 1s);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.leader(), cluster.all_but({first, sound}).front());
  }
}

TEST(StuckHost, AStuckNodeWithTheOnlyWholeLogLeadsUntilAnotherHasIt) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  cluster.isolate({nodes[2]});
  cluster.load(100ms);
  cluster.touch(nodes[1]).set_host_busy_since(cluster.now() - 10s);
  cluster.crash(nodes[0]);
  cluster.heal();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.leader(), nodes[2]);
}

TEST(ClosedHost, ItsNodeHandsOverAndMakesAQuorumAndLaterHandsOutEverythingAgain) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  cluster.load(100ms);
  cluster.touch(nodes[0]).suspend_hand_out();
  cluster.node(nodes[0]).applied = 0;
  cluster.load(200ms);
  const NodeId next = cluster.leader().value();
  ASSERT_NE(next, nodes[0]);
  EXPECT_EQ(cluster.status(next).may_fail, 0);

  cluster.crash(cluster.all_but({nodes[0], next}).front());
  EXPECT_TRUE(cluster.commits_on({next}, 100ms));
  EXPECT_EQ(cluster.node(nodes[0]).applied, 0);
  cluster.touch(nodes[0]).resume_hand_out();
  EXPECT_TRUE(cluster.commits_on({nodes[0], next}, 100ms));
}

TEST(StuckHost, WhereEveryHostIsStuckEachLeaderStaysLongerThanBefore) {
  Running cluster(3);
  for (const NodeId id : cluster.all()) cluster.touch(id).set_host_busy_since(cluster.now());
  cluster.run_for(2min);
  const Term term = cluster.status(0).term;
  cluster.run_for(20s);
  EXPECT_LE(cluster.status(0).term, term + 1);
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 10s));
}

TEST(Stuck, ANodeThatCannotWriteStillHearsThatItMustFetchSeals) {
  Solo follower(3);
  follower.core.write_failed();
  const Point base{40, 2};
  follower.core.receive(1, {.term = 2, .body = Append{.previous = base, .base = base}},
                        follower.now);
  const Output output = follower.core.drain(follower.now);
  EXPECT_EQ(output.fetch_seals, base);
  EXPECT_THAT(output.messages, ::testing::IsEmpty());
}

}  // namespace
}  // namespace pledger::order::testing
