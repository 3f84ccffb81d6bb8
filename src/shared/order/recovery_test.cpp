// Restarts on intact, old and empty disks.
#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

// B is the real core. C's vote is from before C was rolled back; A committed with C since, and was
// then rolled back too.
TEST(Recovery, AVoterThatRestartedDuringTheElectionDoesNotCount) {
  Solo b(4);
  const Peer a{1, Standing::recovering, 10};
  const Peer c{2, Standing::recovering, 20};
  b.win_pre_vote({a, c});
  b.hear(c, 1, VoteReply{Stage::vote, true});
  b.hear({a.id, Standing::recovering, 11}, 1, VoteReply{Stage::vote, true});
  EXPECT_EQ(b.status().role, Role::candidate);
  b.hear(a, 1, VoteReply{Stage::vote, true});
  EXPECT_EQ(b.status().role, Role::leader);
}

TEST(Recovery, AnAcknowledgementCountsOnlyFromTheRejoinOn) {
  Solo leader(3);
  leader.win({{1}, {2}});
  const Peer restarted{2, Standing::recovering, 5};
  const Index before = leader.core.propose({0})->index;
  leader.wait(10ms);
  const Rejoin rejoin = rejoin_of({2, 5}, 1);
  leader.hear(restarted, 1,
              Ack{.serial = leader.last<Append>(2)->serial, .matched = before, .rejoin = rejoin});
  leader.hear_ack({1}, before);
  EXPECT_EQ(leader.status().commit, 0);

  ASSERT_EQ(leader.disk.entries.back().payload, Payload(rejoin));
  leader.hear_ack(restarted, before + 1);
  leader.hear_ack({1}, before + 1);
  EXPECT_EQ(leader.status().commit, before + 1);
}

TEST(Recovery, ALeaderForgetsWhatARestartedFollowerMatched) {
  Solo leader(5);
  leader.win({{1}, {2}, {3}});
  const Index last = leader.status().last;
  leader.hear_ack({1}, last);
  leader.hear_ack({1, Standing::blank, 2}, 0);
  leader.hear_ack({2}, last);
  leader.hear_ack({3}, last);
  EXPECT_EQ(leader.status().commit, 0);
  leader.hear_ack({4}, last);
  EXPECT_EQ(leader.status().commit, last);

  leader.hear({1, Standing::blank, 2}, 1,
              Ack{.serial = leader.last<Append>(1)->serial, .resume = Point{}});
  leader.wait(10ms);
  EXPECT_EQ(leader.last<Append>(1)->entries, leader.disk.entries);
}

TEST(Recovery, ARolledBackLeaderCannotWinItsTermAgain) {
  Solo voter(3);
  voter.hear({1, Standing::trusted, 10}, 1, RequestVote{Stage::vote});
  ASSERT_TRUE(voter.last<VoteReply>(1)->granted);
  Solo restarted(3, voter.disk);
  restarted.hear({1, Standing::recovering, 11}, 1, RequestVote{Stage::vote});
  EXPECT_FALSE(restarted.last<VoteReply>(1)->granted);
}

TEST(Recovery, AnOldDiskDoesNotCommitAnOverwrittenEntry) {
  Solo follower(3, {.hard_state = {1}, .entries = {command_in(1), command_in(1)}});
  follower.hear({1}, 2, Append{.serial = 1, .previous = {2, 2}, .commit = {2, 2}});
  EXPECT_EQ(follower.status().commit, 0);
  follower.hear({1}, 2, Append{.serial = 2, .previous = {1, 1}, .commit = {2, 2}});
  EXPECT_EQ(follower.status().commit, 0);
  follower.lacking = {5};
  follower.hear(
      {1}, 2,
      Append{.serial = 3, .previous = {1, 1}, .entries = {command_in(2, 5)}, .commit = {2, 2}});
  EXPECT_EQ(follower.status().commit, 1);
}

TEST(Recovery, RepliesForAnotherStartAreDropped) {
  Solo node(3);
  node.win_pre_vote({{1}, {2}});
  for (const NodeId id : {1, 2}) node.hear({id}, 1, VoteReply{Stage::vote, true}, Solo::kNonce + 1);
  EXPECT_EQ(node.status().role, Role::candidate);

  const ReadId read = node.core.read();
  node.hear(
      {1}, 2,
      Append{
          .entries = {{2, rejoin_of({0, Solo::kNonce + 1})}}, .commit = {1, 2}, .read = {read, 1}},
      Solo::kNonce + 1);
  EXPECT_EQ(node.status().commit, 1);
  EXPECT_EQ(node.status().standing, Standing::recovering);
  EXPECT_FALSE(node.confirmed);
}

TEST(Recovery, AWholeClusterRestartsWithOneBlankDisk) {
  Running cluster(3);
  for (const NodeId id : cluster.all()) cluster.restart(id);
  cluster.wipe(0);
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
  cluster.run_for(10ms);
  EXPECT_FALSE(cluster.node(0).disk.log.hard_state.blank);
}

TEST(Recovery, TwoWipedDisksOfThreeStayBlankAcrossRestarts) {
  Running cluster(3);
  for (const NodeId id : {0, 1}) cluster.restart(id, Disk{.log = {.hard_state = {.blank = true}}});
  cluster.run_for(2s);
  for (const NodeId id : cluster.all()) cluster.restart(id);
  EXPECT_FALSE(cluster.commits_on({2}));
  EXPECT_EQ(cluster.status(0).standing, Standing::blank);
  EXPECT_EQ(cluster.status(2).must_start, std::nullopt);
}

TEST(Recovery, TheBlankMarkIsInTheFirstWrite) {
  Solo node(3, {.hard_state = {.blank = true}});
  node.syncs_at_once = false;
  node.wait({});
  ASSERT_EQ(node.unsynced.size(), 1);
  EXPECT_TRUE(node.unsynced.front().hard_state->blank);
}

TEST(Recovery, SpoiledDisksCannotElectALeaderThatLacksACommit) {
  for (const bool wiped : {true, false}) {
    Running cluster(5);
    const Nodes holders = cluster.leader_and_next(2);
    const std::array old{cluster.node(holders[1]).disk, cluster.node(holders[2]).disk};
    cluster.isolate(holders);
    ASSERT_TRUE(cluster.commits_on(holders));

    cluster.heal();
    cluster.isolate({holders[0]});
    for (const size_t at : {1, 2}) {
      wiped ? cluster.wipe(holders[at]) : cluster.restart(holders[at], old[at - 1]);
    }
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.run_until([&] { return cluster.leader().has_value(); }));
    cluster.heal();
    EXPECT_TRUE(cluster.commits_on(cluster.all()));
  }
}

void set_old_disks(Running& cluster, NodeId count) {
  cluster.touch(*cluster.leader()).set_old_disks(count);
  ASSERT_TRUE(cluster.commits_on(cluster.all()));
}

// Stops them all, and then starts only the first `count`.
bool starts_cold_with(Running& cluster, NodeId count) {
  for (const NodeId id : cluster.all()) cluster.crash(id);
  for (const NodeId id : range(0, count)) cluster.start(id);
  return cluster.commits_on(range(0, count));
}

TEST(Recovery, AColdStartNeedsHalfTheVotersAndTheBound) {
  for (const NodeId voters : {8, 9}) {
    for (NodeId bound = 1; bound <= 3; ++bound) {
      SCOPED_TRACE(::testing::Message() << voters << " voters, bound " << bound);
      Running cluster({.voters = voters, .old_disks = bound});
      const NodeId needed = (voters + 1) / 2 + bound;
      EXPECT_FALSE(starts_cold_with(cluster, needed - 2));
      EXPECT_EQ(cluster.status(0).must_start, 2);
      EXPECT_EQ(cluster.status(0).waiting_for, range(needed - 2, voters));
      EXPECT_FALSE(starts_cold_with(cluster, needed - 1));
      EXPECT_TRUE(starts_cold_with(cluster, needed));
    }
  }
}

TEST(Recovery, ANewBoundHoldsAtAColdStartWhetherItIsInTheLogOrBeforeIt) {
  for (const bool is_compacted : {false, true}) {
    Running cluster(5);
    const auto change_to = [&](NodeId bound) {
      for (const NodeId id : cluster.all()) cluster.start(id);
      set_old_disks(cluster, bound);
      for (const NodeId id : is_compacted ? cluster.all() : Nodes{}) cluster.compact(id);
      cluster.run_for(10ms);
    };
    change_to(0);
    EXPECT_TRUE(starts_cold_with(cluster, 3));
    change_to(2);
    EXPECT_FALSE(starts_cold_with(cluster, 4));
    EXPECT_EQ(cluster.status(0).old_disks, 2);
  }
}

TEST(Recovery, ALowerBoundDoesNotApplyToWhatWasAcknowledgedBeforeIt) {
  Solo leader(3);
  leader.win({{1}, {2}});
  const Peer old{1, Standing::recovering, 5};
  leader.hear(old, 1, Ack{.serial = 1, .rejoin = rejoin_of({1, 5}, 1)});
  leader.hear_ack(old, leader.status().last);
  leader.core.set_old_disks(0);
  leader.wait(10ms);
  EXPECT_EQ(leader.status().commit, 0);
  leader.hear_ack(old, leader.status().last);
  EXPECT_EQ(leader.status().commit, leader.status().last);
}

TEST(Recovery, ADiskThatMadeItselfBlankIsAddedToTheBound) {
  Running cluster({.voters = 5, .old_disks = 1});
  const Nodes nodes = cluster.leader_and_next(4);
  const Nodes holders(nodes.begin(), nodes.begin() + 3);
  const Disk image = cluster.node(holders[1]).disk;
  cluster.isolate(holders);
  ASSERT_TRUE(cluster.commits_on(holders));
  for (const NodeId id : nodes) cluster.crash(id);
  cluster.heal();

  const Nodes back = cluster.all_but({holders[0]});
  cluster.restart(holders[1], image);
  cluster.wipe(holders[2]);
  for (const NodeId id : back) cluster.start(id);
  EXPECT_FALSE(cluster.commits_on(back));
  cluster.start(holders[0]);
  EXPECT_TRUE(cluster.commits_on(nodes));
}

enum class Since : uint8_t { nothing, compaction, restarts };

// The frozen copy wakes with one peer, while the new copy has gone on with the other.
void expect_only_the_new_copy_to_count(size_t copied_turn, Since since) {
  Running cluster(3);
  const NodeId copied = cluster.leader_and_next(2)[copied_turn];
  const Nodes peers = cluster.all_but({copied});
  cluster.replace_frozen(copied);
  ASSERT_TRUE(cluster.commits_on(cluster.all()));
  for (const NodeId peer : peers) {
    if (since == Since::nothing) break;
    for (const NodeId id : cluster.all()) cluster.compact(id);
    if (since == Since::restarts) cluster.restart(peer);
    ASSERT_TRUE(cluster.commits_on(cluster.all()));
  }
  cluster.isolate({peers[0]});
  ASSERT_TRUE(cluster.commits_on({copied, peers[1]}));

  cluster.heal();
  cluster.isolate({peers[1]});
  cluster.swap_copies(copied);
  EXPECT_FALSE(cluster.commits_on({peers[0]}, 8s));

  cluster.heal();
  cluster.swap_copies(copied);
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 10s));
}

TEST(Recovery, AFrozenMachineThatWasReplacedCountsForNothingWhenItWakes) {
  for (const Since since : {Since::nothing, Since::compaction, Since::restarts}) {
    for (const size_t turn : {0, 1, 2}) {
      SCOPED_TRACE(::testing::Message() << "turn " << turn << ", since " << int(since));
      expect_only_the_new_copy_to_count(turn, since);
    }
  }
}

TEST(Recovery, AFrozenMachineCountsForNothingWithOneThatHasJustFetchedSeals) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  const NodeId leader = nodes[0];
  const NodeId copied = nodes[1];
  const NodeId behind = nodes[2];
  cluster.replace_frozen(copied);
  ASSERT_TRUE(cluster.commits_on(cluster.all()));
  cluster.isolate({behind});
  ASSERT_TRUE(cluster.commits_on({leader, copied}));
  for (const NodeId id : {leader, copied}) cluster.compact(id);
  cluster.heal();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.status(behind).base > 0; }));

  cluster.isolate({leader});
  cluster.swap_copies(copied);
  EXPECT_FALSE(cluster.commits_on({behind}, 8s));
}

// `behind` is away from before the copy is replaced, and it alone has the last commit on its side.
TEST(Recovery, AFrozenMachineCountsForNothingWithOneThatSkippedItsSuccessorsRejoin) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(4);
  const NodeId copied = nodes[1];
  const NodeId behind = nodes[2];
  const NodeId other = nodes[3];
  const Nodes holders{nodes[0], copied, nodes[4]};
  cluster.isolate({behind});
  cluster.replace_frozen(copied);
  ASSERT_TRUE(cluster.commits_on(cluster.all_but({behind})));
  cluster.isolate({other});
  ASSERT_TRUE(cluster.commits_on(holders));
  for (const NodeId id : holders) cluster.compact(id);
  cluster.heal();
  cluster.isolate({other});
  cluster.filter = [&](NodeId, const Outgoing& outgoing) {
    const auto* append = std::get_if<Append>(&outgoing.message.body);
    return append == nullptr || outgoing.to != behind || append->entries.empty();
  };
  cluster.run_for(2s);
  ASSERT_EQ(cluster.status(behind).last, cluster.status(nodes[0]).base);

  cluster.filter = {};
  cluster.heal();
  cluster.isolate({behind, other});
  ASSERT_TRUE(cluster.commits_on(holders));
  cluster.heal();
  cluster.isolate({behind, other, copied});
  cluster.swap_copies(copied);
  EXPECT_FALSE(cluster.commits_on({behind}, 8s));

  cluster.heal();
  cluster.swap_copies(copied);
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 10s));
}

TEST(Recovery, OneThatHasJustFetchedSealsMakesAMajorityOnceTheLeaderDies) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  const NodeId behind = nodes[1];
  cluster.isolate({behind});
  ASSERT_TRUE(cluster.commits_on({nodes[0], nodes[2]}));
  cluster.compact(nodes[0]);
  cluster.heal();
  cluster.isolate({nodes[2]});  // So the two logs end alike, and `behind` has the first turn.
  cluster.run_for(300ms);
  ASSERT_EQ(cluster.status(behind).last, cluster.status(nodes[2]).last);

  cluster.crash(nodes[0]);
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on({behind, nodes[2]}, 1s));
}

TEST(Recovery, ALogThatSkipsKnowsTheStartsAtOnceAndAfterARestart) {
  Solo node(5);
  Roll roll = node.roll();
  roll.add(rejoin_of({2, 21}));
  node.core.restore({9, 1}, roll);
  node.win({{1}, {2}, {3}});
  EXPECT_FALSE(node.core.leader());
  node.win({{1}, {2, Standing::trusted, 21}, {3}});
  EXPECT_EQ(node.core.leader(), 0);
  EXPECT_EQ(Solo(5, node.disk).core.newest_start(2), 21);
}

TEST(Recovery, ARestartForgetsNoStartThatWasCompactedAway) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  cluster.compact(nodes[1]);
  cluster.run_for(10ms);
  cluster.restart(nodes[1]);
  EXPECT_EQ(cluster.node(nodes[1]).core->newest_start(nodes[2]), cluster.node(nodes[2]).nonce);
}

TEST(Recovery, AnOlderCopyHaltsForAsLongAsTheNewerOneAnswers) {
  Solo old(3);
  const auto hear = [&](Append append) { old.hear({1}, 1, std::move(append)); };
  hear({.serial = 1, .entries = {{1, rejoin_of({0, Solo::kNonce})}}, .commit = {1, 1}});
  ASSERT_EQ(old.status().standing, Standing::trusted);

  old.sent.clear();
  hear({.serial = 2, .previous = {1, 1}, .entries = {{1, rejoin_of({0, 5}, Solo::kNonce)}}});
  for (int second = 0; second < 20; ++second, old.wait(1s)) {
    hear({.serial = 3, .previous = {2, 1}, .wants_ack = true});
  }
  EXPECT_THAT(old.sent, ::testing::IsEmpty());

  for (int second = 0; second < 5; ++second, old.wait(1s)) {
    hear({.serial = 4, .previous = {2, 1}, .wants_ack = true, .contact_age_ms = 60'000});
  }
  ASSERT_FALSE(old.sent.empty());
  EXPECT_EQ(old.sent.back().message.standing, Standing::recovering);
  EXPECT_NE(old.sent.back().message.nonce, Solo::kNonce);
}

TEST(Recovery, SealsOfAnotherHistoryDoNotStandInForTheRejoin) {
  Solo node(3, {.hard_state = {.blank = true}});
  node.core.restore({50, 1}, node.roll());
  node.hear(
      {1}, 2,
      Append{.serial = 1, .previous = {9, 2}, .commit = {9, 2}, .newest_start = Solo::kNonce});
  EXPECT_EQ(node.status().standing, Standing::blank);
}

TEST(Recovery, ARejoinThatWasCompactedAwayStillEndsInTrust) {
  Running cluster(3);
  const Nodes nodes = cluster.leader_and_next(2);
  cluster.conditions.fetch_seals = 700ms;
  cluster.compact(nodes[0]);
  cluster.wipe(nodes[1]);
  for (int round = 0; round < 3; ++round) {
    cluster.load(200ms);
    cluster.compact(nodes[0]);
  }
  ASSERT_EQ(cluster.status(nodes[1]).standing, Standing::blank);
  EXPECT_TRUE(cluster.commits_on(cluster.all()));
}

TEST(Recovery, ATransferOutlastsAChangeOfLeader) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(1);
  cluster.load(100ms);
  for (const NodeId id : cluster.all()) cluster.compact(id);
  cluster.conditions.fetch_seals = 1500ms;
  cluster.wipe(nodes[1]);
  cluster.load(300ms);
  cluster.crash(nodes[0]);
  EXPECT_TRUE(cluster.commits_on(cluster.all_but(nodes), 1s));
  EXPECT_EQ(cluster.status(nodes[1]).standing, Standing::blank);
  cluster.conditions.fetch_seals = 5ms;
  EXPECT_TRUE(cluster.commits_on(cluster.all_but({nodes[0]})));
}

TEST(Recovery, EverySizeStartsColdAndRestarts) {
  for (const NodeId voters : {1, 2, 3, 4, 60}) {
    Cluster cluster({.voters = voters});
    EXPECT_TRUE(cluster.commits_on(cluster.all(), 100ms)) << voters;
    for (const NodeId id : cluster.all()) cluster.crash(id);
    for (const NodeId id : cluster.all()) {
      cluster.run_for(Duration(cluster.random(50'000)));
      cluster.start(id);
    }
    EXPECT_TRUE(cluster.commits_on(cluster.all(), 700ms)) << voters;
  }
}

}  // namespace
}  // namespace pledger::order::testing
