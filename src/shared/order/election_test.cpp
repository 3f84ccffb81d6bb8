// Elections and the loss of a quorum. All times are virtual.
#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

// Stops the leader and those whose turns come next, under load, and returns how long it is until
// a new command commits.
Duration failover(uint64_t seed, const Conditions& conditions, NodeId others_down, bool hint) {
  Running cluster(60, seed, conditions);
  cluster.load(Duration(20'000 + cluster.random(50'000)));
  const Nodes down = cluster.leader_and_next(others_down);
  for (const NodeId id : down) cluster.crash(id);
  for (const NodeId id : cluster.all_but(down)) {
    if (hint) cluster.touch(id).connection_closed(down[0], cluster.now());
  }
  const Instant start = cluster.now();
  EXPECT_TRUE(cluster.commits_on({}));
  return cluster.now() - start;
}

constexpr Conditions kNear{.delay = 1ms, .jitter = 2ms, .sync = 3ms};
constexpr Conditions kFar{.delay = 40ms, .jitter = 2ms, .sync = 3ms};

TEST(Election, SixtyVotersReplaceALeaderQuickly) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_LT(failover(seed, kNear, 0, false), 450ms);
    EXPECT_LT(failover(seed, kNear, 28, false), 600ms);
    EXPECT_LT(failover(seed, kFar, 0, false), 750ms);
    EXPECT_LT(failover(seed, kFar, 28, false), 900ms);
  }
}

TEST(Election, AClosedConnectionSpeedsItUp) { EXPECT_LT(failover(1, kNear, 0, true), 150ms); }

// Kills the leader and 28 others over `spread`. Each survivor notices each death up to 20 ms later.
// Returns the longest time without a commit.
Duration longest_gap(uint64_t seed, Duration spread) {
  Running cluster(60, seed, kNear);
  std::multimap<Instant, std::pair<NodeId, NodeId>> events;  // Who notices whose death.
  const NodeId leader = *cluster.leader();
  for (NodeId count = 0; count < 29; ++count) {
    const NodeId dead = (leader + count * (1 + seed % 2)) % 60;
    const Instant dies_at = cluster.now() + 50ms + Duration(cluster.random(spread.count() + 1));
    events.emplace(dies_at, std::pair(dead, dead));
    for (const NodeId id : cluster.all_but({dead})) {
      events.emplace(dies_at + 3ms + Duration(cluster.random(17'000)), std::pair(id, dead));
    }
  }
  Duration longest{};
  for (Instant committed_at = cluster.now(), end = cluster.now() + 400ms; cluster.now() < end;) {
    for (; !events.empty() && events.begin()->first <= cluster.now();
         events.erase(events.begin())) {
      const auto [id, dead] = events.begin()->second;
      if (!cluster.node(id).core) continue;
      id == dead ? cluster.crash(id) : cluster.touch(id).connection_closed(dead, cluster.now());
    }
    const size_t before = cluster.promises().committed().size();
    cluster.load(2ms);
    longest = std::max(longest, cluster.now() - committed_at);
    if (cluster.promises().committed().size() > before) committed_at = cluster.now();
  }
  return longest;
}

TEST(Election, ManyDeathsNoticedAtOddTimesStopCommitsOnlyBriefly) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    EXPECT_LT(longest_gap(seed, 30ms), 90ms) << seed;
    EXPECT_LT(longest_gap(seed, 150ms), 150ms) << seed;
  }
}

TEST(Election, AWrongHintOrAReturningNodeDoesNotUnseatTheLeader) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(2);
  const Term term = cluster.status(nodes[0]).term;
  cluster.touch(nodes[1]).connection_closed(nodes[0], cluster.now());
  cluster.isolate({nodes[2]});
  cluster.run_for(5s);
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
  EXPECT_EQ(cluster.status(nodes[2]).term, term);
}

TEST(Election, APausedLeaderIsReplacedAndFollowsWhenItWakes) {
  Running cluster(5);
  const NodeId paused = *cluster.leader();
  cluster.pause(paused, 2s);
  EXPECT_TRUE(cluster.commits_on(cluster.all_but({paused}), 500ms));
  const Term term = cluster.status(*cluster.leader()).term;
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
  EXPECT_EQ(cluster.status(paused).term, term);
}

TEST(Election, AMinorityKnowsItWithinASecond) {
  enum class Cut { both_ways, cannot_send, cannot_receive };
  for (const Cut kind : {Cut::both_ways, Cut::cannot_send, Cut::cannot_receive}) {
    for (const bool has_leader : {true, false}) {
      Running cluster(60);
      const Nodes minority =
          has_leader ? cluster.leader_and_next(28) : cluster.all_but(cluster.leader_and_next(30));
      const Nodes majority = cluster.all_but(minority);
      if (kind != Cut::cannot_receive) cluster.cut(minority, majority);
      if (kind != Cut::cannot_send) cluster.cut(majority, minority);
      cluster.run_for(1010ms);
      for (const NodeId id : minority) EXPECT_FALSE(cluster.status(id).in_quorum);
      EXPECT_TRUE(cluster.commits_on(majority, 1s));
    }
  }
}

TEST(Election, AFollowerBehindALongQueueKnowsOfItsMinorityOnceTheQueueHasDrained) {
  Running cluster(5);
  const Nodes minority = cluster.leader_and_next(1);
  Duration queue{};
  cluster.extra_delay = [&](NodeId, NodeId to) { return to == minority[1] ? queue : Duration{}; };
  for (; queue < 2s; queue += 10ms) cluster.run_for(20ms);
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.status(minority[1]).in_quorum);

  cluster.isolate(minority);
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.status(minority[0]).in_quorum);
  // The follower has so far read just what it would with no split.
  cluster.run_for(1100ms);
  EXPECT_FALSE(cluster.status(minority[1]).in_quorum);
}

TEST(Election, AFollowerThatWakesDoesNotTakeWaitingHeartbeatsAsFresh) {
  Running cluster(5);
  const Nodes minority = cluster.leader_and_next(1);
  cluster.pause(minority[1], 3s);
  cluster.run_for(200ms);
  cluster.isolate(minority);
  cluster.run_for(2900ms);
  EXPECT_FALSE(cluster.status(minority[1]).in_quorum);
}

TEST(Election, ALeaderThatWakesDoesNotTakeWaitingAcknowledgementsAsFresh) {
  Solo leader(3);
  leader.win({{1}, {2}});
  ASSERT_EQ(leader.status().role, Role::leader);
  leader.now += 1200ms;
  for (const NodeId id : {1, 2}) {
    const Ack ack{.serial = leader.last<Append>(id)->serial};
    leader.core.receive(id, {leader.core.term(), 1, Standing::trusted, Solo::kNonce, ack},
                        leader.now);
  }
  leader.wait({});
  EXPECT_EQ(leader.status().role, Role::follower);
  EXPECT_FALSE(leader.status().in_quorum);
}

TEST(Election, CommitsResumeSoonAfterHoursOfAnEvenSplit) {
  Running cluster(4);
  cluster.isolate({0, 1});
  cluster.run_for(2h);
  EXPECT_FALSE(cluster.leader());
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 1s));
}

TEST(Election, DisksSlowerThanTheTimeoutStillElect) {
  Running cluster(5, 1, {.sync = 900ms});
  cluster.crash(*cluster.leader());
  EXPECT_TRUE(cluster.commits_on({}, 15s));
}

TEST(Election, AVoteIsSentOnlyOnceItIsSynced) {
  Solo voter(3);
  voter.syncs_at_once = false;
  voter.hear({1}, 1, RequestVote{Stage::vote});
  EXPECT_FALSE(voter.last<VoteReply>(1));
  voter.sync();
  EXPECT_TRUE(voter.last<VoteReply>(1)->granted);
}

TEST(Election, OneVoteATermEvenWhileTheFirstIsUnsynced) {
  Solo voter(3);
  voter.syncs_at_once = false;
  voter.hear({1}, 1, RequestVote{Stage::vote});
  voter.hear({2}, 1, RequestVote{Stage::vote, {5, 1}});
  voter.sync();
  EXPECT_TRUE(voter.last<VoteReply>(1)->granted);
  EXPECT_FALSE(voter.last<VoteReply>(2)->granted);
}

TEST(Election, AShorterLogGetsNoVote) {
  Solo voter(3, {.hard_state = {2}, .entries = {command_in(2)}});
  voter.hear({1}, 3, RequestVote{Stage::vote, {5, 1}});
  EXPECT_FALSE(voter.last<VoteReply>(1)->granted);
}

TEST(Election, NobodyLeadsOnEntriesThatAreNotOnItsDisk) {
  Solo node(3);
  node.syncs_at_once = false;
  node.hear({1}, 1, Append{.entries = {command_in(1)}});
  node.win({{1}, {2}});
  EXPECT_EQ(node.status().role, Role::candidate);
  node.sync();
  EXPECT_EQ(node.status().role, Role::leader);
}

TEST(Election, SealsThatArriveDuringACampaignEndIt) {
  Solo node(3, {.hard_state = {1}});
  node.win_pre_vote({{1}, {2}});
  node.core.restore({40, 1}, node.roll());
  for (const NodeId id : {1, 2}) node.hear({id}, 2, VoteReply{Stage::vote, true});
  EXPECT_EQ(node.status().role, Role::follower);
  EXPECT_EQ(node.disk.base, (Point{40, 1}));
  node.win({{1}, {2}});
  EXPECT_EQ(node.last<Append>(1)->previous, (Point{40, 1}));
}

TEST(Election, AFormerLeaderThatWinsJustAfterItsFavouriteDiesEndsItsCampaign) {
  Solo solo(7);
  const std::vector<Peer> others{{2}, {3}, {4}, {5}};
  solo.win(others);
  const Point last{solo.status().last, solo.core.term()};
  solo.hear({1}, last.term + 1, RequestVote{Stage::vote, last});
  solo.core.connection_closed(1, solo.now);
  solo.hear({2}, solo.core.term(),
            RequestVote{Stage::pre_vote});  // A shorter log, so it asks at once.
  for (const Stage stage : {Stage::pre_vote, Stage::vote}) {
    for (const Peer& peer : others) solo.hear(peer, solo.core.term(), VoteReply{stage, true, last});
  }
  ASSERT_EQ(solo.core.leader(), 0U);
  solo.hear({6}, solo.core.term(), VoteReply{Stage::vote, true, last});
  EXPECT_EQ(solo.status().role, Role::leader);
}

TEST(Election, StatusSaysHowManyMoreMayFail) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(2);
  EXPECT_EQ(cluster.status(nodes[2]).may_fail, 2);
  cluster.crash(nodes[1]);
  cluster.run_for(1100ms);
  EXPECT_EQ(cluster.status(nodes[2]).may_fail, 1);
  EXPECT_THAT(cluster.status(nodes[0]).waiting_for, ::testing::ElementsAre(nodes[1]));
}

}  // namespace
}  // namespace pledger::order::testing
