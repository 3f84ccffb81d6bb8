#include "host/ration.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::host {
namespace {

TEST(Ration, ThePoolServesMembersInTurnAndDropsTheWorkOfOneThatHasGone) {
  testing::VirtualLoop pool;
  std::string order;
  Ration greedy(pool, 1);
  Ration modest(pool, 1);
  for (int task = 0; task < 4; ++task) greedy.run([&] { order += 'g'; });
  Ration(pool, 1).run([&] { order += 'x'; });
  modest.run([&] { order += 'm'; });
  EXPECT_FALSE(greedy.is_idle());
  pool.run_for({});
  EXPECT_EQ(order, "gmggg");
  EXPECT_TRUE(greedy.is_idle());
}

}  // namespace
}  // namespace pledger::host
