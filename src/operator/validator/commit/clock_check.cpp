#include "validator/commit/clock_check.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr int64_t kToleranceMs = 5000;
// Counted in ticks and not in time, so that the stale messages after a pause raise no alarm.
constexpr size_t kTicksBeforeAlarm = 20;

}  // namespace

void ClockCheck::tick(uint64_t majority_time_ms, uint64_t sealed_time_ms) {
  context_.calendar.tick(majority_time_ms, sealed_time_ms);
  if (majority_time_ms == 0) return;
  const auto ahead_ms =
      static_cast<int64_t>(context_.threads.loop.unix_time_ms() - majority_time_ms);
  ticks_apart_ = std::abs(ahead_ms) > kToleranceMs ? ticks_apart_ + 1 : 0;
  const bool was_wrong = error_ms_ != 0;
  error_ms_ = ticks_apart_ >= kTicksBeforeAlarm ? ahead_ms : 0;
  if (error_ms_ != 0 && !was_wrong) {
    spdlog::warn("this machine's clock is {} s {} the time that a majority of validators report",
                 std::abs(ahead_ms) / 1000, ahead_ms > 0 ? "ahead of" : "behind");
  } else if (error_ms_ == 0 && was_wrong) {
    spdlog::info("this machine's clock agrees with the majority again");
  }
}

}  // namespace pledger::validator
