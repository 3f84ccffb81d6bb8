// Unlike pledger_sim, these runs use the real curves.
#include "sim/simulation.h"

#include <gmock/gmock.h>

namespace pledger::sim {
namespace {

TEST(Simulator, ASeedReplaysStepForStep) {
  Report first = simulate(3, 1);
  EXPECT_THAT(first.violations, ::testing::IsEmpty());
  EXPECT_GE(first[Count::requests], 100);
  EXPECT_GE(first[Count::faults], 5);
  EXPECT_NE(simulate(4, 2), first);
  EXPECT_EQ(simulate(3, 1), first);
}

}  // namespace
}  // namespace pledger::sim
