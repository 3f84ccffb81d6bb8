#include "wallet/link/pace.h"

#include <gtest/gtest.h>

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

TEST(PaceTest, TheWaitThatCountsAsLateFollowsValidatorsThatMoveAwayAndBack) {
  Pace pace;
  Instant now{1h};
  const auto late_after = [&](Duration span, Duration confirm_time) {
    for (const Instant end = now + span; now < end; now += 1s) {
      pace.on_answer(CallKind::confirm, now, confirm_time);
    }
    return pace.late_after();
  };
  const Duration in_one_site = late_after(10s, 5ms);
  EXPECT_EQ(late_after(10s, 100ms), in_one_site);
  EXPECT_EQ(late_after(1min, 100ms), in_one_site + 400ms);
  EXPECT_EQ(late_after(1s, 5ms), in_one_site);
}

}  // namespace
}  // namespace pledger::wallet
