#include "order/link_watch.h"

#include "order/testing/fixture.h"

namespace pledger::order::testing {
namespace {

using ::testing::Each;

// Followers say nothing to one another while they have a leader, so the cores need not know.
class Watched : public Running {
 public:
  explicit Watched(NodeId voters) : Running(voters), ids(leader_and_next(voters - 1)) {
    for (const NodeId id : all()) watch(id);
  }

  // These take places in `ids`.
  void unlink(size_t one, size_t other) { gaps.insert(std::minmax(ids[one], ids[other])); }
  void kill(size_t place) {
    watches_.erase(ids[place]);
    crash(ids[place]);
  }
  void bring_back(size_t place) {
    start(ids[place]);
    watch(ids[place]);
  }

  // What each node says after this time.
  std::vector<NodeId> may_fail_after(Duration span) {
    std::vector<NodeId> counts;
    for (const Instant end = now() + span; now() < end; run_for(50ms)) {
      for (auto& [id, one] : watches_) one.tick(now());
      counts.clear();
      for (const auto& [id, one] : watches_) counts.push_back(one.status(now()).may_fail);
      lowest = std::min(lowest, watches_.at(ids[0]).status(now()).may_fail);
    }
    return counts;
  }

  const Nodes ids;  // The leader is first.
  std::set<std::pair<NodeId, NodeId>> gaps;
  std::set<NodeId> unheard;  // Their reports are lost.
  size_t reports = 0;
  NodeId lowest = UINT16_MAX;  // That the leader has said.

 private:
  void watch(NodeId id) {
    const auto reaches = [this, id](NodeId to) {
      return watches_.contains(to) && !gaps.contains(std::minmax(id, to));
    };
    const auto send = [this, id, reaches](NodeId to, const LinkReport& report) {
      ++reports;
      if (reaches(to) && !unheard.contains(id)) watches_.at(to).receive(id, report, now());
    };
    watches_.try_emplace(id, id, *node(id).core, LinkWatch::Ports{reaches, send});
  }

  std::map<NodeId, LinkWatch> watches_;
};

TEST(LinkWatch, NoneOfThreeMayFailWhileTheFollowersHaveNoLink) {
  Watched cluster(3);
  EXPECT_THAT(cluster.may_fail_after(2s), Each(1));
  EXPECT_EQ(cluster.reports, 0);
  cluster.unlink(1, 2);
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(0));
  EXPECT_THAT(cluster.may_fail_after(10s), Each(0));
  cluster.gaps.clear();
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(1));
}

TEST(LinkWatch, OneEndsWordIsEnoughAndLapsesIfItsWithdrawalIsLost) {
  Watched cluster(5);
  cluster.unheard = {cluster.ids[1]};
  cluster.unlink(1, 2);
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(1));
  cluster.unheard.insert(cluster.ids[2]);
  cluster.gaps.clear();
  EXPECT_THAT(cluster.may_fail_after(4s), Each(2));
}

TEST(LinkWatch, AmongSixtyAVoterWithNoLinksCostsOneAndSoDoManyScatteredGaps) {
  Watched cluster(60);
  for (size_t other = 2; other < 60; ++other) cluster.unlink(1, other);
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(28));
  cluster.gaps.clear();
  for (size_t one = 1; one < 59; one += 2) cluster.unlink(one, one + 1);
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(28));
}

TEST(LinkWatch, TwoSitesThatReachOnlyTheLeadersCannotLoseIt) {
  Watched cluster(9);
  for (size_t one = 3; one < 6; ++one) {
    for (size_t other = 6; other < 9; ++other) cluster.unlink(one, other);
  }
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(1));
}

TEST(LinkWatch, ARestartCostsEachVoterOnce) {
  Watched cluster(60);
  for (size_t place = 1; place <= 3; ++place) cluster.kill(place);
  EXPECT_THAT(cluster.may_fail_after(2s), Each(26));
  for (size_t place = 1; place <= 3; ++place) {
    cluster.bring_back(place);
    for (size_t other = 4; other < 60; ++other) cluster.unlink(place, other);
  }
  EXPECT_THAT(cluster.may_fail_after(2s), Each(26));
  cluster.gaps.clear();
  EXPECT_THAT(cluster.may_fail_after(150ms), Each(29));
  EXPECT_EQ(cluster.lowest, 26);
}

}  // namespace
}  // namespace pledger::order::testing
