#include "service/api/forecast.h"

#include <gtest/gtest.h>

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

TEST(Forecast, ARestoreIsTimedByItsFetchingAndThenByItsApplying) {
  Forecast forecast;
  wallet::Progress progress{.reached = 0, .confirmed = 100'000, .fetched = 1000};
  forecast.note(Instant(0s), progress);
  EXPECT_EQ(forecast.describe(progress), "0 of 100000 records read, and 1000 fetched");
  progress.fetched = 10'000;
  forecast.note(Instant(30s), progress);
  EXPECT_EQ(forecast.describe(progress),
            "0 of 100000 records read, and 10000 fetched; about 5 minutes left");

  progress.fetched = 100'000;
  forecast.note(Instant(32s), progress);
  progress.reached = 20'000;
  forecast.note(Instant(42s), progress);
  EXPECT_EQ(forecast.time_left(), 40s);
}

TEST(Forecast, ALightWalletWaitsForItsHintsOrItsRowsWhicheverTakeLonger) {
  Forecast forecast;
  wallet::Progress progress{.confirmed = 100'000, .is_light = true, .waiting_rows = 4};
  forecast.note(Instant(0s), progress);
  progress.fetched = 50'000;
  forecast.note(Instant(10s), progress);
  EXPECT_EQ(forecast.time_left(), 10s);
  progress.waiting_rows = 160;
  forecast.note(Instant(12s), progress);
  EXPECT_EQ(forecast.time_left(), 30s);

  progress.fetched = 100'000;
  forecast.note(Instant(20s), progress);
  progress.waiting_rows = 120;
  forecast.note(Instant(30s), progress);
  EXPECT_EQ(forecast.time_left(), 30s);
}

}  // namespace
}  // namespace pledger::service
