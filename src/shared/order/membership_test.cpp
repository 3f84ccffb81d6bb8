// Changes of the voters, and the histories that they must survive.
#include "order/testing/fixture.h"

namespace pledger::order::testing {
namespace {

bool change(Cluster& cluster, const NodeIds& next) {
  return cluster.touch(*cluster.leader()).change_voters(next, cluster.now());
}

bool has_changed_to(Cluster& cluster, const NodeIds& voters) {
  return cluster.run_until([&] { return cluster.promises().membership() == Membership{voters}; });
}

TEST(Membership, TheLeaderAndADeadVoterAreReplacedWhileCommitsGoOn) {
  Running cluster({.voters = 5}, 1, {}, 2);
  const Nodes leavers = cluster.leader_and_next(1);
  cluster.crash(leavers.back());
  const NodeIds next = cluster.all_but(leavers);
  ASSERT_TRUE(change(cluster, next));
  ASSERT_TRUE(has_changed_to(cluster, next));

  // It hands over, so nobody waits for an election timeout.
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader().value_or(leavers[0]) != leavers[0]; },
                                150ms));
  const Term term = cluster.status(*cluster.leader()).term;
  cluster.load(3s);
  EXPECT_EQ(cluster.status(*cluster.leader()).term, term);
  EXPECT_EQ(cluster.status(*cluster.leader()).may_fail, 2);

  cluster.crash(next[0]);
  cluster.crash(next[1]);
  EXPECT_TRUE(cluster.commits_on({next[2], next[3], next[4]}));
}

TEST(Membership, AChangeWaitsForItsJoinersAndForAMajorityOfTheNewSet) {
  Running cluster({.voters = 3}, 1, {}, 2);
  const Nodes followers = cluster.all_but({*cluster.leader(), 3, 4});
  cluster.crash(4);
  cluster.crash(followers[0]);
  cluster.run_for(1s);
  EXPECT_FALSE(change(cluster, {0, 1, 2, 3, 4}));
  EXPECT_FALSE(change(cluster, {followers[0], 3}));
  EXPECT_TRUE(change(cluster, {0, 1, 2, 3}));
  EXPECT_FALSE(change(cluster, {0, 1, 3})) << "one at a time";
  EXPECT_TRUE(has_changed_to(cluster, {0, 1, 2, 3}));
}

TEST(Membership, LearnersNeitherVoteNorLead) {
  Running cluster({.voters = 3}, 1, {}, 3);
  const Nodes lost = cluster.all_but({*cluster.leader(), 3, 4, 5});
  for (const NodeId id : lost) cluster.crash(id);
  EXPECT_FALSE(cluster.commits_on({3}));
  EXPECT_EQ(cluster.leader(), std::nullopt);
}

TEST(Membership, TheVotersOutlastCompactionAndARestartOfAll) {
  Running cluster({.voters = 3}, 1, {}, 3);
  const NodeIds next{3, 4, 5};
  ASSERT_TRUE(change(cluster, next));
  ASSERT_TRUE(has_changed_to(cluster, next));
  ASSERT_TRUE(cluster.commits_on(next));
  for (const NodeId id : next) cluster.compact(id);
  cluster.run_for(100ms);
  for (const NodeId id : range(0, 3)) cluster.crash(id);
  cluster.wipe(3);
  cluster.restart(4);
  cluster.restart(5);
  EXPECT_TRUE(cluster.commits_on(next));
  EXPECT_EQ(cluster.status(3).membership, Membership{next});
}

// Were D removed in one entry, A would commit with B alone, and C would then win with A's old disk
// and D, and lack that commit.
TEST(Membership, GoingFromFourToThreeLosesNothingToOneOldDisk) {
  Running cluster(4);
  const Nodes order = cluster.leader_and_next(3);
  const NodeId a = order[0], b = order[1], c = order[2], d = order[3];
  const Disk old = cluster.node(a).disk;
  cluster.isolate({a, b});
  ASSERT_TRUE(change(cluster, cluster.all_but({d})));
  const Bytes command = cluster.propose(a).value();
  cluster.run_for(200ms);
  EXPECT_FALSE(cluster.has_committed(command));

  cluster.restart(a, old);
  cluster.heal();
  cluster.isolate({b});
  EXPECT_TRUE(cluster.commits_on({a, c, d}));
}

TEST(Membership, GrowthWaitsForAnAbsentFounderUntilItIsDismissed) {
  Running cluster({.voters = 3}, 1, {}, 2);
  const NodeId absent = (*cluster.leader() + 1) % 3;
  cluster.crash(absent);
  cluster.run_for(1s);
  EXPECT_FALSE(change(cluster, cluster.all()));
  cluster.touch(*cluster.leader()).set_dismissed({absent});
  ASSERT_TRUE(change(cluster, cluster.all()));
  EXPECT_TRUE(has_changed_to(cluster, cluster.all()));
}

// The founders are A, B and C. C is cut off just as they begin to become five, and is let back only
// if the change waits for it. The five commit without C. Then A and B, a minority of the five, lose
// their disks, and can reach only C.
class GrownFromThreeToFive : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.commits_on(cluster.all()));
    cluster.run_for(200ms);
    const NodeId c = (*cluster.leader() + 1) % 3;
    for (const NodeId id : cluster.all_but({c, 3, 4})) images[id] = cluster.node(id).disk;
    cluster.isolate({c});
    ASSERT_TRUE(change(cluster, cluster.all()));
    ASSERT_TRUE(cluster.commits_on(cluster.all_but({c})));
    if (!has_changed_to(cluster, cluster.all())) {
      cluster.heal();
      ASSERT_TRUE(has_changed_to(cluster, cluster.all()));
      cluster.isolate({c});
    }
    ASSERT_TRUE(cluster.commits_on(cluster.all_but({c})));
    cluster.heal();
    cluster.isolate({3, 4});
  }

  Cluster cluster{{.voters = 3}, 1, {}, 2};
  std::map<NodeId, Disk> images;
};

TEST_F(GrownFromThreeToFive, TwoImagesFromBeforeTheChangeLoseNothing) {
  for (const auto& [id, image] : images) cluster.restart(id, image);
  EXPECT_FALSE(cluster.commits_on(range(0, 3)));
  ASSERT_THAT(cluster.promises().broken(), ::testing::IsEmpty());
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 10s));
  EXPECT_THAT(cluster.promises().broken(), ::testing::IsEmpty());
}

TEST_F(GrownFromThreeToFive, TwoWipedDisksLoseNothing) {
  for (const auto& [id, image] : images) cluster.wipe(id);
  EXPECT_FALSE(cluster.commits_on(range(0, 3)));
  cluster.heal();
  EXPECT_TRUE(cluster.commits_on(cluster.all(), 10s));
  EXPECT_THAT(cluster.promises().broken(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace pledger::order::testing
