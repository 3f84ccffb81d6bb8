#include "contracts/pool/wallet/clock_error.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kClockErrorTable = "clock_error.1";  // One row, with no key.
constexpr int64_t kSlackMs = 1000;                              // For the validators' own clocks.

}  // namespace

Result<> ClockError::load() {
  return store_.get_as<int64_t>(kClockErrorTable, {}).map([this](auto saved) {
    error_ms_ = saved.value_or(0);
  });
}

// Bounds that cross show that a clock has been set, and the older one then goes.
void ClockError::on_seal(uint64_t sealed_ms, ledger::Position end, uint64_t read_ms) {
  const auto at_most = int64_t(read_ms - sealed_ms);
  if (at_most + kSlackMs < at_least_ms_) at_least_ms_ = INT64_MIN;
  const bool has_records = std::exchange(end_, end).value_or(end) < end;
  if (has_records && asked_ms_ != 0) {
    const auto at_least = int64_t(std::min(std::exchange(asked_ms_, 0), read_ms) - sealed_ms);
    if (at_least - kSlackMs > at_most_ms_) at_most_ms_ = at_most;
    at_least_ms_ = std::max(at_least_ms_, at_least);
  }
  at_most_ms_ = std::min(at_most_ms_, at_most);

  // A fast clock that has been found is followed down as fresher seals are read.
  const bool is_too_high = at_most_ms_ < error_ms_ - (error_ms_ > 0 ? kSlackMs / 4 : kSlackMs);
  if (!is_too_high && at_least_ms_ <= error_ms_ + kSlackMs) return;
  error_ms_ = std::abs(at_most_ms_) > kSlackMs ? at_most_ms_ : 0;
  store_.put(kClockErrorTable, {}, encode(error_ms_));
}

}  // namespace pledger::pool
