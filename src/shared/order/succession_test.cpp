// Replacing a leader that is slow but live. All times are virtual.
#include "order/testing/fixture.h"

namespace pledger::order::testing {
namespace {

constexpr Conditions kNearby{.delay = 1ms, .jitter = 1ms, .sync = 1ms};

Term term_of(Running& cluster) { return cluster.status(*cluster.leader()).term; }

bool is_among(const Nodes& nodes, NodeId id) { return std::ranges::count(nodes, id) > 0; }

Duration time_to_commit(Running& cluster) {
  const Instant start = cluster.now();
  EXPECT_TRUE(cluster.commits_on({}));
  return cluster.now() - start;
}

TEST(Succession, ALeaderOnASlowLinkHandsOverToAQuickVoterInOneTerm) {
  for (const auto& [voters, others] : {std::pair<NodeId, NodeId>{3, 0}, {60, 9}}) {
    for (const Duration delay : {100ms, 150ms}) {
      Running cluster(voters, 1, kNearby);
      const Nodes slow = cluster.leader_and_next(others);
      const Term term = term_of(cluster);
      cluster.extra_delay = [&](NodeId from, NodeId) { return is_among(slow, from) ? delay : 0ms; };
      cluster.load(2s, 10ms);

      EXPECT_FALSE(is_among(slow, *cluster.leader()));
      EXPECT_EQ(term_of(cluster), term + 1);
      EXPECT_LT(time_to_commit(cluster), 20ms);
    }
  }
}

// Proposes every 2 ms, and returns the longest time in which nothing committed.
Duration longest_gap_in(Running& cluster, Duration span) {
  Duration longest{};
  Instant committed_at = cluster.now();
  for (const Instant end = cluster.now() + span; cluster.now() < end;) {
    const size_t before = cluster.promises().committed().size();
    cluster.load(2ms);
    longest = std::max(longest, cluster.now() - committed_at);
    if (cluster.promises().committed().size() > before) committed_at = cluster.now();
  }
  return longest;
}

TEST(Succession, APunctualLeaderThatTurnsSlowIsReplacedBeforeItsNextMessageArrives) {
  for (const auto& [voters, others] : {std::pair<NodeId, NodeId>{3, 0}, {60, 9}}) {
    Running cluster(voters, 1, kNearby);
    cluster.run_for(10s);
    cluster.load(100ms);
    const Nodes slow = cluster.leader_and_next(others);
    const Term term = term_of(cluster);
    cluster.extra_delay = [&](NodeId from, NodeId) { return is_among(slow, from) ? 125ms : 0ms; };

    EXPECT_LT(longest_gap_in(cluster, 500ms), 125ms);
    EXPECT_FALSE(is_among(slow, *cluster.leader()));
    EXPECT_EQ(term_of(cluster), term + 1);
  }
}

TEST(Succession, LeadersThatKeepStallingCostOneElectionInTenSecondsAtMost) {
  for (const Duration between : {1s, 4s, 11s}) {
    Running cluster(5, 1, kNearby);
    cluster.run_for(10s);
    const Term term = term_of(cluster);
    const Instant began = cluster.now();
    for (int stall = 0; stall < 10; ++stall) {
      cluster.pause(*cluster.leader(), 150ms);
      cluster.load(between, 10ms);
    }
    EXPECT_GT(term_of(cluster), term);
    EXPECT_LE(term_of(cluster) - term, 1 + (cluster.now() - began) / 10s);
  }
}

TEST(Succession, FollowersThatStallDoNotReplaceAPunctualLeader) {
  Running cluster(5, 1, kNearby);
  const Term term = term_of(cluster);
  for (const NodeId follower : cluster.all_but({*cluster.leader()})) {
    cluster.run_for(11s);
    cluster.pause(follower, 150ms);
  }
  cluster.run_for(1s);
  EXPECT_EQ(term_of(cluster), term);
}

TEST(Succession, WhereLeadersAreExpensiveAPunctualOneMayStall) {
  Running cluster(Config{.voters = 3, .punctual_after = std::nullopt}, 1, kNearby);
  cluster.run_for(11s);
  const Term term = term_of(cluster);
  cluster.pause(*cluster.leader(), 150ms);
  cluster.run_for(1s);
  EXPECT_EQ(term_of(cluster), term);
}

TEST(Succession, ALeaderWithASlowDiskHandsOver) {
  Running cluster(5, 1, kNearby);
  const Nodes slow = cluster.leader_and_next(1);
  cluster.extra_sync = [&](NodeId id) { return is_among(slow, id) ? 200ms : 0ms; };
  cluster.load(2s, 10ms);
  EXPECT_FALSE(is_among(slow, *cluster.leader()));
}

TEST(Succession, OneSlowWriteAndThenQuietMovesNothing) {
  for (const Duration sync : {60ms, 150ms, 300ms}) {
    Running cluster(3, 1, kNearby);
    const NodeId leader = *cluster.leader();
    const Term term = term_of(cluster);
    cluster.extra_sync = [&](NodeId id) { return id == leader ? sync : 0ms; };
    ASSERT_TRUE(cluster.commits_on({}));
    cluster.extra_sync = {};
    cluster.run_for(10s);
    EXPECT_EQ(term_of(cluster), term);
  }
}

TEST(Succession, AStallOfAnIdleLeadersDiskMovesNothing) {
  for (const Duration sync : {400ms, 1500ms}) {
    Running cluster(3, 1, kNearby);
    const NodeId leader = *cluster.leader();
    const Term term = term_of(cluster);
    cluster.touch(leader).timer_was_late(1ms);  // No real thread is always on time.
    for (int stall = 0; stall < 5; ++stall) {
      cluster.extra_sync = [&](NodeId id) { return id == leader ? sync : 0ms; };
      cluster.run_for(2100ms);
      cluster.extra_sync = {};
      cluster.run_for(7s);
    }
    EXPECT_EQ(term_of(cluster), term);
  }
}

TEST(Succession, AnIdleLeaderWhoseDiskHangsOrStaysSlowHandsOver) {
  for (const Duration sync : {Duration(400ms), Duration(1h)}) {
    Running cluster(3, 1, kNearby);
    const NodeId slow = *cluster.leader();
    cluster.extra_sync = [&](NodeId id) { return id == slow ? sync : 0ms; };
    cluster.run_for(12s);
    EXPECT_NE(cluster.leader().value_or(slow), slow);
  }
}

TEST(Succession, ALeaderWhoseFewWritesAreAllSlowHandsOver) {
  Running cluster(3, 1, kNearby);
  const NodeId slow = *cluster.leader();
  cluster.extra_sync = [&](NodeId id) { return id == slow ? 100ms : 0ms; };
  cluster.load(10s, 2s);
  EXPECT_NE(cluster.leader(), slow);
}

TEST(Succession, NothingThatTheOldLeaderTookIsDropped) {
  Running cluster(5, 1, {.fetch_bodies = 20ms});
  const NodeId slow = *cluster.leader();
  cluster.extra_delay = [&](NodeId from, NodeId) { return from == slow ? 120ms : 0ms; };
  std::vector<Bytes> taken;
  for (; cluster.leader() == slow && taken.size() < 1000; cluster.run_for(5ms)) {
    taken.push_back(cluster.propose(slow).value());
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.has_committed(taken.back()); }, 200ms));
  EXPECT_NE(cluster.leader(), slow);
  for (const Bytes& command : taken) EXPECT_TRUE(cluster.has_committed(command));
}

TEST(Succession, NobodyHandsOverAmongThreeDistantSitesOrEquallySlowDisks) {
  for (const bool is_far : {true, false}) {
    Running cluster(9, 1, {.jitter = 10ms, .sync = is_far ? 1ms : 150ms});
    cluster.extra_delay = [&](NodeId from, NodeId to) {
      return is_far && from % 3 != to % 3 ? 60ms : 0ms;
    };
    const Term term = term_of(cluster);
    cluster.load(60s, 20ms);
    EXPECT_EQ(term_of(cluster), term);
  }
}

TEST(Succession, ABriefStallMovesNothing) {
  Running cluster(5, 1, kNearby);
  const NodeId leader = *cluster.leader();
  const Term term = term_of(cluster);
  for (int stall = 0; stall < 20; ++stall) {
    cluster.extra_delay = [&](NodeId from, NodeId) { return from == leader ? 150ms : 0ms; };
    cluster.load(300ms, 10ms);
    cluster.extra_delay = {};
    cluster.load(700ms, 10ms);
  }
  EXPECT_EQ(term_of(cluster), term);
}

TEST(Succession, OverloadThatSlowsWhoeverLeadsCostsOneElection) {
  Running cluster(5, 1, kNearby);
  const Term term = term_of(cluster);
  cluster.extra_delay = [&](NodeId from, NodeId) { return from == cluster.leader() ? 120ms : 0ms; };
  cluster.load(120s, 50ms);
  EXPECT_EQ(term_of(cluster), term + 1);
}

TEST(Succession, ASuccessorThatLaterSlowsHandsOverToo) {
  Running cluster(5, 1, kNearby);
  for (int round = 0; round < 3; ++round) {
    const NodeId slow = *cluster.leader();
    cluster.extra_delay = [slow](NodeId from, NodeId) { return from == slow ? 120ms : 0ms; };
    cluster.load(8s, 20ms);
    EXPECT_NE(cluster.leader(), slow);
  }
}

TEST(ShunnedLead, GoesRoundUntilItReachesANodeThatKeepsIt) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(4);
  for (const NodeId id : cluster.all_but({nodes[4]})) cluster.touch(id).set_shuns_lead(true);
  cluster.load(15s, 50ms);
  EXPECT_EQ(cluster.leader(), nodes[4]);
  const Term term = cluster.status(nodes[4]).term;
  cluster.load(60s, 50ms);
  EXPECT_EQ(cluster.status(nodes[4]).term, term);
}

TEST(ShunnedLead, AClusterInWhichAllShunItCommitsThroughout) {
  for (const NodeId dead : {0, 1}) {
    Running cluster(3);
    const Nodes first = cluster.leader_and_next(1);
    const Nodes running = dead == 0 ? cluster.all() : cluster.all_but({first[1]});
    if (dead == 1) cluster.crash(first[1]);
    for (const NodeId id : running) cluster.touch(id).set_shuns_lead(true);
    const Term term = cluster.status(first[0]).term;
    for (const Instant end = cluster.now() + 300s; cluster.now() < end; cluster.run_for(100ms)) {
      ASSERT_TRUE(cluster.commits_on(running, 500ms));
    }
    EXPECT_LE(cluster.status(first[0]).term, term + 15);
  }
}

}  // namespace
}  // namespace pledger::order::testing
