// A calendar that is behind the ledger's last seal, on a machine whose clock the test sets.
#include "validator/calendar.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr milliseconds kTwentyDays = 20 * 24h;

// Every validator has the same clock, so the majority's time is this calendar's own.
class CalendarBehindTheSeal : public ::testing::Test {
 protected:
  void start() { calendar_.emplace(machine_, 1h); }
  void seal() { sealed_ms_ = loop_.unix_time_ms(); }

  void set_clock(milliseconds error, Duration span) {
    machine_.set_calendar_error(error);
    for (const Instant end = loop_.now() + span; loop_.now() < end; loop_.run_for(50ms)) {
      if (calendar_) calendar_->tick(calendar_->unix_time_ms(), sealed_ms_);
    }
  }

  milliseconds error() const {
    return milliseconds(static_cast<int64_t>(calendar_->unix_time_ms() - loop_.unix_time_ms()));
  }

 private:
  testing::VirtualLoop loop_;
  testing::VirtualProcess machine_{loop_};
  std::optional<Calendar> calendar_;
  uint64_t sealed_ms_ = 0;
};

TEST_F(CalendarBehindTheSeal, DoesNotFollowABriefJumpFarBeyondIt) {
  start();
  set_clock(-30s, 29s);
  seal();
  set_clock(-30s, 3s);
  ASSERT_EQ(error(), -30s);
  set_clock(kTwentyDays, 3s);
  EXPECT_EQ(error(), -30s);
  set_clock(0s, 100ms);
  EXPECT_EQ(error(), 0s);
}

TEST_F(CalendarBehindTheSeal, DoesNotFollowOneAfterStartingSlowEither) {
  seal();
  set_clock(-10min, 1s);
  start();
  set_clock(kTwentyDays, 5min);
  EXPECT_EQ(error(), -10min);
}

TEST_F(CalendarBehindTheSeal, DoubtsOnlyThePartOfAJumpThatPassesIt) {
  seal();
  set_clock(-kTwentyDays, 2min);
  start();
  set_clock(0s, 110s);
  EXPECT_EQ(error(), -kTwentyDays);
  set_clock(0s, 11s);
  EXPECT_EQ(error(), 0s);
}

}  // namespace
}  // namespace pledger::validator
