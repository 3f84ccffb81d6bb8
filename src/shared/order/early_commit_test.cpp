// Followers that find a commit before the leader tells them.
#include "order/testing/fixture.h"
#include "order/testing/solo.h"

namespace pledger::order::testing {
namespace {

constexpr Peer kLeader{1};
constexpr Nonce kLeadersNonce = kLeader.nonce;

// One of five, which is not yet trusted and so does not count itself. It has logged two entries.
struct Listening : Solo {
  Listening() : Solo(5) {
    hear(kLeader, 1, Append{.serial = 1, .entries = {command_in(1), command_in(1)}});
  }
};

TEST(EarlyCommit, NeedsAMajorityAndGoesNoFartherThanTheLeaderAllows) {
  Listening follower;
  follower.hear(kLeader, 1, Holders{1, {1}});
  follower.hear({2}, 1, Held{kLeadersNonce, 2}, 0);
  EXPECT_EQ(follower.status().commit, 0);
  for (const NodeId id : {3, 4}) follower.hear({id}, 1, Held{kLeadersNonce, 2}, 0);
  EXPECT_EQ(follower.status().commit, 1);
}

// A leader of release 0.6 lets no read wait for such a commit.
TEST(EarlyCommit, IsNeverFoundUnderALeaderThatSharesNothing) {
  Listening follower;
  for (const NodeId id : {2, 3, 4}) follower.hear({id}, 1, Held{kLeadersNonce, 2}, 0);
  EXPECT_EQ(follower.status().commit, 0);
}

TEST(EarlyCommit, TakesNoFollowersWordForOthers) {
  Listening follower;
  follower.hear({2}, 1, Holders{2, {1, 2, 3, 4}});
  EXPECT_EQ(follower.status().commit, 0);
}

TEST(EarlyCommit, CountsOnlyTheNewestTrustedStartOfAVoterUnderThisLeader) {
  Listening follower;
  follower.hear(kLeader, 1, Holders{2, {1, 2, 2, 9}});
  follower.hear({3, Standing::recovering}, 1, Held{kLeadersNonce, 2}, 0);
  follower.hear({3, Standing::trusted, 5}, 1, Held{kLeadersNonce, 2}, 0);
  follower.hear({3}, 1, Held{kLeadersNonce + 1, 2}, 0);
  follower.hear({3}, 0, Held{kLeadersNonce, 2}, 0);
  EXPECT_EQ(follower.status().commit, 0);
  follower.hear({3}, 1, Held{kLeadersNonce, 2}, 0);
  EXPECT_EQ(follower.status().commit, 2);
}

TEST(EarlyCommit, AFollowerSharesOnlyWhatItHasSynced) {
  Listening follower;
  follower.syncs_at_once = false;
  follower.hear(kLeader, 1, Append{.serial = 2, .previous = {2, 1}, .entries = {command_in(1)}});
  follower.core.share_acks(2, 3, 0);
  follower.wait(1ms);
  EXPECT_FALSE(follower.last<Held>(2));
  follower.sync();
  EXPECT_EQ(follower.last<Held>(2)->matched, 3);
}

// The first follower hears of the entry from the second, while the leader hears that neither has
// it.
TEST(EarlyCommit, AReadThatBeginsAfterItSeesIt) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(2);
  const Index before = cluster.status(nodes[0]).commit;
  cluster.on_logged = [&](NodeId id, Index index) {
    cluster.touch(id).share_acks(nodes[1], index, 1);
  };
  cluster.extra_sync = [&](NodeId id) { return std::ranges::count(nodes, id) > 0 ? 0ms : 200ms; };
  cluster.filter = [&](NodeId from, const Outgoing& out) {
    return from != nodes[2] || out.to != nodes[0];
  };
  const Bytes command = cluster.propose(nodes[0]).value();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.has_committed(command); }));
  cluster.read(nodes[0]);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.node(nodes[0]).reads_answered == 1; }));
  EXPECT_EQ(cluster.status(nodes[0]).commit, before);
}

TEST(EarlyCommit, WaitsWhileTheBoundOnOldDisksChanges) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(1);
  cluster.on_logged = [&](NodeId id, Index index) {
    cluster.touch(id).share_acks(nodes[1], index, 1);
  };
  cluster.extra_delay = [&](NodeId, NodeId to) { return to == nodes[0] ? 20ms : 0ms; };
  cluster.touch(nodes[0]).set_old_disks(1);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.early_commits(), 0);
  ASSERT_TRUE(cluster.commits_on({nodes[0]}));
  EXPECT_EQ(cluster.early_commits(), 1);
}

TEST(HandingOver, ReachesAFarVoterUnderLoadAndPassesOverOneThatIsDown) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(3);
  const Term term = cluster.status(nodes[0]).term;
  cluster.extra_delay = [&](NodeId from, NodeId to) {
    return from == nodes[3] || to == nodes[3] ? 100ms : 0ms;
  };
  for (const NodeId id : cluster.all()) cluster.touch(id).set_round_trip(200ms);
  cluster.crash(nodes[2]);
  cluster.load(2s);
  cluster.touch(nodes[0]).hand_over_to(nodes[2]);
  cluster.load(1s);
  EXPECT_EQ(cluster.leader(), nodes[0]);
  cluster.touch(nodes[0]).hand_over_to(nodes[3]);
  cluster.load(700ms);
  EXPECT_EQ(cluster.leader(), nodes[3]);
  EXPECT_EQ(cluster.status(nodes[3]).term, term + 1);
}

}  // namespace
}  // namespace pledger::order::testing
