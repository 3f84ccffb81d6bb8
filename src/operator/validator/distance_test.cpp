// Validators that are very far apart.
#include <gtest/gtest.h>

#include "testing/known_bug.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

bool elects_a_lasting_leader_at(Duration round_trip) {
  Story story(3);
  const ValidatorId first = story.leader();
  story.cluster.set_network([=](ValidatorId, ValidatorId, ByteView) { return round_trip / 2; });
  story.cluster.kill(first);
  story.loop.run_for(30s);
  const ValidatorId witness = (first + 1) % 3;
  const order::Term term = story.status(witness).order.term;
  story.loop.run_for(10s);
  return story.status(witness).serving && story.status(witness).order.term == term;
}

TEST(FarValidators, ElectALeaderAcrossTheWorld) { EXPECT_TRUE(elects_a_lasting_leader_at(300ms)); }

TEST(FarValidators, ElectALeaderOverASatellite) {
  const pledger::testing::KnownBug mark("NET-3");
  EXPECT_TRUE(elects_a_lasting_leader_at(650ms));
}

}  // namespace
}  // namespace pledger::validator::testing
