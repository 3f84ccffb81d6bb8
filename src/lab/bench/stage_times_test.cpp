#include "bench/stage_times.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace pledger::bench {
namespace {

std::string metrics_with(int up_to_100_ms, int up_to_200_ms) {
  return fmt::format(R"(# TYPE pledger_validator_stage_seconds histogram
pledger_validator_stage_seconds_count{{stage="order"}} {1}
pledger_validator_stage_seconds_bucket{{stage="order",le="0.1"}} {0}
pledger_validator_stage_seconds_bucket{{stage="order",le="0.2"}} {1}
pledger_validator_stage_seconds_bucket{{stage="order",le="+Inf"}} {1}
)",
                     up_to_100_ms, up_to_200_ms);
}

TEST(StageTimes, CountOnlyWhatWasAddedInBetween) {
  const Histogram order =
      stage_times_between(metrics_with(500, 500), metrics_with(520, 600)).at("order");

  EXPECT_EQ(order.count(), 100);
  EXPECT_DOUBLE_EQ(order.percentile_s(0.1), 0.05);
  EXPECT_DOUBLE_EQ(order.percentile_s(0.6), 0.15);
  EXPECT_DOUBLE_EQ(order.percentile_s(1), 0.2);
}

TEST(StageTimes, AValidatorThatWasDownOrRestartedHasNone) {
  EXPECT_TRUE(stage_times_between("", metrics_with(1, 2)).empty());
  EXPECT_TRUE(stage_times_between(metrics_with(1, 2), "").empty());
  EXPECT_TRUE(stage_times_between(metrics_with(5, 9), metrics_with(1, 2)).empty());
}

}  // namespace
}  // namespace pledger::bench
