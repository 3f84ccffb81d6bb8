#include "bench/roster.h"

#include <gmock/gmock.h>

namespace pledger::bench {
namespace {

using ::testing::ElementsAre;

// One bank, and then an exporter with each number of draws, over ten seconds.
Workload with_draws(std::initializer_list<size_t> counts) {
  Workload workload;
  workload.opening.members.push_back({"bank", notes::Role::bank});
  for (const size_t count : counts) {
    const MemberId party = workload.opening.members.size();
    workload.opening.members.push_back({std::to_string(party), notes::Role::exporter});
    workload.requests.insert(workload.requests.end(), count, {30, Operation::draw, party});
  }
  workload.requests.front().at_s = 20;
  return workload;
}

TEST(Roster, TheQuietestAreHostedTheNextAreLightAndOnlyThoseWithRequestsSleep) {
  const Workload workload = with_draws({3, 0, 9, 0, 1});
  using enum Mode;
  EXPECT_THAT(make_roster(workload, {.hosted = 1, .light = 3, .asleep = 1}).value().modes,
              ElementsAre(full, light, light, full, hosted, asleep));
  EXPECT_FALSE(make_roster(workload, {.hosted = 1, .light = 3, .asleep = 3}));
  EXPECT_FALSE(make_roster(workload, {.hosted = 3, .light = 3}));
}

TEST(Roster, CoresByTrafficAreTwiceTheNeedAndCountABanksDecisions) {
  Workload workload = with_draws({6400, 640, 1});
  workload.requests.insert(workload.requests.end(), 200,
                           {.at_s = 30, .operation = Operation::pay, .party = 2, .to = 0});
  EXPECT_THAT(make_roster(workload, {}).value().cores, ElementsAre(32, 8, 8, 8));
  EXPECT_THAT(make_roster(workload, {.cores_by_traffic = true}).value().cores,
              ElementsAre(40, 20, 42, 8));
}

}  // namespace
}  // namespace pledger::bench
