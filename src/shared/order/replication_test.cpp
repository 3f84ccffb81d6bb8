// Appends, acknowledgements and commits, with the faults that other Raft libraries have shipped.
#include "base/codec.h"
#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

using ::testing::ElementsAre;

const Saved kThreeOfTermOne{.hard_state = {1},
                            .entries = {command_in(1), command_in(1), command_in(1)}};

TEST(Replication, AFollowerAcknowledgesWhatMatchedAndNotItsLastIndex) {
  Solo follower(3, kThreeOfTermOne);
  follower.hear({1}, 2, Append{.previous = {1, 1}, .wants_ack = true});
  EXPECT_EQ(follower.last<Ack>(1)->matched, 1);
}

TEST(Replication, AWriteSurvivesADeposedLeadersLongerLogs) {
  Running cluster(60);
  const Nodes deposed = cluster.leader_and_next(28);
  cluster.isolate(deposed);
  for (int count = 0; count < 20; ++count) cluster.propose(deposed[0]);
  ASSERT_TRUE(cluster.commits_on(cluster.all_but(deposed)));

  const NodeId leader = *cluster.leader();
  const NodeId witness = cluster.all_but(deposed).front() == leader
                             ? cluster.all_but(deposed).back()
                             : cluster.all_but(deposed).front();
  Nodes reached = deposed;
  reached.insert(reached.end(), {leader, witness});
  cluster.heal();
  cluster.isolate(reached);
  ASSERT_TRUE(cluster.commits_on({leader}));
  cluster.crash(leader);
  cluster.crash(witness);
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all_but({leader, witness})));
}

TEST(Replication, CommitsFlowWhileAcknowledgementsLagASteadyLoad) {
  Running cluster(5, 1, {.delay = 20ms});
  cluster.load(1s, 1ms);
  const Status leader = cluster.status(*cluster.leader());
  EXPECT_LT(leader.last - leader.commit, 50);
}

// Figure 8 of the Raft paper.
TEST(Replication, EntriesOfAnEarlierTermDoNotCommitByCounting) {
  Solo leader(3, kThreeOfTermOne);
  leader.win({{1}, {2}});
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, 3);
  EXPECT_EQ(leader.status().commit, 0);
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, 4);
  EXPECT_EQ(leader.status().commit, 4);
}

TEST(Replication, NothingIsAcknowledgedBeforeItIsSynced) {
  Solo follower(3, {.hard_state = {1}});
  follower.syncs_at_once = false;
  follower.hear({1}, 1, Append{.entries = {command_in(1)}, .wants_ack = true});
  EXPECT_EQ(follower.last<Ack>(1)->matched, 0);
  follower.sync();
  EXPECT_EQ(follower.last<Ack>(1)->matched, 1);
}

TEST(Replication, NothingIsAcknowledgedBeforeTheTermIsSynced) {
  Solo follower(3, kThreeOfTermOne);
  follower.syncs_at_once = false;
  follower.hear({1}, 2, Append{.previous = {3, 1}, .wants_ack = true});
  EXPECT_FALSE(follower.last<Ack>(1));
  follower.sync();
  EXPECT_EQ(follower.last<Ack>(1)->matched, 3);
}

TEST(Replication, TheLeaderSendsBeforeItsOwnSyncButDoesNotCountItself) {
  Solo leader(3);
  leader.win({{1}, {2}});
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, leader.status().last);
  leader.syncs_at_once = false;
  const Index index = leader.core.propose({9})->index;
  leader.wait(10ms);
  EXPECT_THAT(leader.last<Append>(1)->entries, ElementsAre(command_in(1, 9)));
  leader.hear_ack({1}, index);
  EXPECT_EQ(leader.status().commit, index - 1);
  leader.sync();
  EXPECT_EQ(leader.status().commit, index);
}

TEST(Replication, AnOldTermsSyncIsNotAcknowledgedToTheNewLeader) {
  Solo follower(3, {.hard_state = {1}});
  follower.syncs_at_once = false;
  follower.hear({1}, 1, Append{.entries = {command_in(1), command_in(1)}});
  follower.hear({2}, 2, Append{.wants_ack = true});
  follower.hear({2}, 2, Append{.entries = {command_in(2)}});
  follower.sync(2);
  EXPECT_EQ(follower.last<Ack>(2)->matched, 0);
  follower.sync();
  EXPECT_EQ(follower.last<Ack>(2)->matched, 1);
  EXPECT_THAT(follower.disk.entries, ElementsAre(command_in(2)));
}

TEST(Replication, ACommitNoticeNeverPassesTheLastEntrySent) {
  Running cluster({.voters = 3, .max_append_bytes = 1, .max_in_flight = 4});
  const Nodes nodes = cluster.leader_and_next(1);
  cluster.filter = [](NodeId, const Outgoing& outgoing) {
    if (const auto* append = std::get_if<Append>(&outgoing.message.body)) {
      EXPECT_LE(append->commit.index, append->previous.index + append->entries.size());
    }
    return true;
  };
  cluster.crash(nodes[1]);
  cluster.load(200ms);
  cluster.start(nodes[1]);
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
}

TEST(Replication, AnEntryEntersALogOnlyWithItsBodies) {
  Solo follower(3);
  follower.lacking = {2, 4};
  follower.hear(
      {1}, 1,
      Append{.entries = {command_in(1, 1), command_in(1, 2), command_in(1, 3), command_in(1, 4)},
             .commit = {4, 1}});
  EXPECT_EQ(follower.last<Ack>(1)->matched, 1);
  EXPECT_EQ(follower.status().commit, 1);
  EXPECT_THAT(follower.core.missing(10), ElementsAre(Bytes{2}, Bytes{4}));

  follower.lacking = {4};
  follower.core.bodies_arrived();
  follower.wait({});
  EXPECT_EQ(follower.last<Ack>(1)->matched, 3);
  EXPECT_EQ(follower.status().commit, 3);

  Solo leader(1);
  leader.wait({});
  leader.lacking = {2};
  EXPECT_FALSE(leader.core.propose({2}));
  EXPECT_TRUE(leader.core.propose({1}));
}

TEST(Replication, ABatchWhoseOnlyCopyDiesDoesNotStopTheLedger) {
  Running cluster(3);
  const NodeId leader = *cluster.leader();
  cluster.conditions.fetch_bodies = 100ms;
  const Bytes lost = *cluster.propose(leader);
  cluster.run_for(20ms);
  cluster.wipe(leader);
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
  EXPECT_FALSE(cluster.has_committed(lost));
}

TEST(Replication, WaitingForBodiesCausesNoElectionAndNoResending) {
  Running cluster(5);
  const Term term = cluster.status(0).term;
  const Index before = cluster.status(*cluster.leader()).last;
  size_t entries_sent = 0;
  cluster.filter = [&](NodeId, const Outgoing& outgoing) {
    if (const auto* append = std::get_if<Append>(&outgoing.message.body)) {
      entries_sent += append->entries.size();
    }
    return true;
  };
  cluster.conditions.fetch_bodies = 3s;
  cluster.load(100ms);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.status(0).term, term);
  EXPECT_EQ(cluster.status(0).commit, before + 50);
  EXPECT_EQ(entries_sent, 4 * 50);
}

TEST(Replication, AFollowerWaitingForBodiesThatAreGoneFetchesSeals) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  cluster.cut({nodes[1]}, cluster.all());
  const Bytes body = *cluster.propose(nodes[0]);
  cluster.run_for(100ms);
  for (const NodeId id : {nodes[0], nodes[2]}) {
    cluster.compact(id);
    cluster.node(id).disk.bodies.erase(body);
  }
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
}

TEST(Replication, MessagesAreBoundedByTimeAndNotByLoad) {
  Running cluster(60);
  const size_t before = cluster.messages_sent();
  for (const NodeId id : cluster.all()) {
    for (uint64_t body = 0; body < 4000; ++body) cluster.node(id).disk.bodies.insert(encode(body));
  }
  cluster.load(1s, 300us);
  EXPECT_GT(cluster.status(0).commit, 3000);
  EXPECT_LT(cluster.messages_sent() - before, 23'000);
}

TEST(Replication, OnlyAHurriedFollowerHearsOfACommitAheadOfThePace) {
  Solo leader(3);
  leader.win({{1}, {2}});
  const Index index = leader.core.propose({0})->index;
  leader.core.hurry(2, index);
  leader.wait(1ms);
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, index);
  EXPECT_EQ(leader.last<Append>(2)->commit.index, index);
  EXPECT_LT(leader.last<Append>(1)->commit.index, index);
  leader.wait(leader.core.next_broadcast() - leader.now);
  EXPECT_EQ(leader.last<Append>(1)->commit.index, index);
}

TEST(Replication, AFullDiskIsLeftOutUntilSpaceIsFreed) {
  Running cluster(3);
  const NodeId full = *cluster.leader();
  cluster.node(full).is_disk_full = true;
  cluster.propose(full);
  cluster.run_for(5ms);
  EXPECT_EQ(cluster.status(full).role, Role::follower);
  EXPECT_FALSE(cluster.node(full).core->available(cluster.now()));
  EXPECT_TRUE(cluster.commits_on(cluster.all_but({full})));
  cluster.node(full).is_disk_full = false;
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
}

TEST(Replication, ProposalsAreRefusedPastTheLimit) {
  Running cluster({.voters = 3, .max_uncommitted = 2});
  const NodeId leader = *cluster.leader();
  EXPECT_TRUE(cluster.propose(leader));
  EXPECT_TRUE(cluster.propose(leader));
  EXPECT_FALSE(cluster.propose(leader));
}

TEST(Replication, MalformedMessagesChangeNothing) {
  Solo follower(3, kThreeOfTermOne);
  follower.hear({1}, 1, Append{.previous = {3, 1}, .entries = {command_in(2)}});
  follower.hear({1}, 1, Append{.previous = {3, 1}, .entries = {command_in(0)}});
  follower.hear({7}, 9, Append{});
  EXPECT_EQ(follower.disk.entries, kThreeOfTermOne.entries);
  EXPECT_EQ(follower.disk.base, kThreeOfTermOne.base);
  HardState state = follower.disk.hard_state;
  state.mandate.reset();  // The leader's proof of its term was sound.
  EXPECT_EQ(state, kThreeOfTermOne.hard_state);

  Solo leader(3);
  leader.win({{1}, {2}});
  for (const NodeId id : {1, 2}) leader.hear_ack({id}, 1000);
  EXPECT_EQ(leader.status().commit, 0);
}

TEST(Replication, AFollowerThatIsASecondBehindTakesNoWorkUntilItHasCaughtUp) {
  Running cluster(3, 1, {.fetch_bodies = 2s});
  const Nodes nodes = cluster.leader_and_next(2);
  const Bytes command = cluster.propose(nodes[0]).value();
  cluster.node(nodes[1]).disk.bodies.insert(command);
  const auto is_available = [&] { return cluster.node(nodes[2]).core->available(cluster.now()); };
  cluster.run_for(800ms);
  EXPECT_TRUE(is_available());
  cluster.run_for(400ms);
  EXPECT_FALSE(is_available());
  EXPECT_TRUE(cluster.status(nodes[2]).in_quorum);
  cluster.run_for(900ms);
  EXPECT_TRUE(is_available());
}

}  // namespace
}  // namespace pledger::order::testing
