// While a Linux machine sleeps, its calendar and its boot clock go on and its monotonic clock
// stands.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "net/event_loop.h"

namespace {
std::atomic<time_t> slept_s = 0;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += slept_s;
  return status;
}

// Sessions and consents end by this time.
TEST(Suspend, TheLoopsTimeGoesOnWhileTheMachineSleeps) {
  const pledger::net::EventLoop loop("sleeper");
  const pledger::Instant before = loop.now();
  slept_s = 14L * 3600;
  EXPECT_GE(loop.now() - before, std::chrono::hours(14));
}
