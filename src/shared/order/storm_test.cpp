#include "order/testing/storm.h"

#include <gmock/gmock.h>

#include "testing/seeds.h"

namespace pledger::order::testing {
namespace {

void expect_promises_kept(NodeId voters, uint64_t seeds) {
  size_t commits = 0;
  for (const uint64_t seed : test_seeds(1, seeds)) {
    const StormReport report = run_storm(voters, seed);
    EXPECT_THAT(report.broken, ::testing::IsEmpty()) << voters << " voters, seed " << seed;
    commits += report.commits;
  }
  EXPECT_GT(commits, 20 * seeds);
}

TEST(Storm, SmallClustersKeepEveryPromise) {
  for (NodeId voters = 1; voters <= 6; ++voters) expect_promises_kept(voters, 40);
}

TEST(Storm, ChangesOfVotersKeepEveryPromise) {
  size_t changes = 0;
  for (const uint64_t seed : test_seeds(1, 120)) {
    const StormReport report = run_storm(3 + seed % 4, seed, 4);
    EXPECT_THAT(report.broken, ::testing::IsEmpty()) << "seed " << seed;
    changes += report.changes;
  }
  EXPECT_GT(changes, 120);
}

TEST(Storm, SecondCopiesOfANodeKeepEveryPromise) {
  for (const uint64_t seed : test_seeds(1, 300)) {
    const StormReport report = run_storm(3, seed, 0, Copies::two);
    EXPECT_THAT(report.broken, ::testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(Storm, ChangesOfTheBoundOnOldDisksKeepEveryPromise) {
  for (const uint64_t seed : test_seeds(1, 120)) {
    const StormReport report = run_storm(3 + seed % 5, seed, 0, Copies::one, OldDisks::changing);
    EXPECT_THAT(report.broken, ::testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(Storm, EarlyCommitsKeepEveryPromise) {
  size_t early_commits = 0;
  for (const uint64_t seed : test_seeds(1, 160)) {
    const StormReport report = run_storm(
        3 + seed % 5, seed, seed % 4 == 0 ? 4 : 0, seed % 4 == 1 ? Copies::two : Copies::one,
        seed % 4 == 2 ? OldDisks::changing : OldDisks::largest_minority, Acks::shared);
    EXPECT_THAT(report.broken, ::testing::IsEmpty()) << "seed " << seed;
    early_commits += report.early_commits;
  }
  EXPECT_GT(early_commits, 1600);
}

// Its two candidates are far apart, and one of them is leaving.
TEST(Storm, ALeaverDoesNotSplitEveryVote) {
  EXPECT_THAT(run_storm(3, 1078, 4, Copies::one, OldDisks::largest_minority, Acks::shared).broken,
              ::testing::IsEmpty());
}

// Only a joiner has the last leader's entries, and only a stale log makes it a voter.
TEST(Storm, AJoinerWithTheLongestLogDoesNotBlockEveryElection) {
  EXPECT_THAT(run_storm(3, 1445, 4).broken, ::testing::IsEmpty());
}

TEST(Storm, SixtyVotersKeepEveryPromise) { expect_promises_kept(60, 2); }

TEST(Storm, ASeedReplays) {
  const StormReport first = run_storm(5, 9);
  const StormReport second = run_storm(5, 9);
  EXPECT_EQ(std::tie(first.commits, first.reads, first.terms),
            std::tie(second.commits, second.reads, second.terms));
}

}  // namespace
}  // namespace pledger::order::testing
