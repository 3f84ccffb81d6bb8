// What a bank charges on a line, and which payments the line takes.
#pragma once

#include <optional>

#include "contracts/pool/rules/date.h"

namespace pledger::pool {

struct Rate {
  static constexpr uint32_t kWhole = 1'000'000;  // 100%, which is also the highest.

  uint32_t millionths = 0;
  bool operator==(const Rate&) const = default;
};

// Both count the actual days, and differ in how many make a year.
enum class DayCount : uint8_t { act_360, act_365_fixed };
constexpr DayCount last_value(DayCount) { return DayCount::act_365_fixed; }

struct LineTerms {
  Rate rate;  // For a year, as is the margin.
  DayCount basis{};
  Rate late_margin;                    // Added to the rate from the due date on.
  Rate fee;                            // Of each loan's principal, once.
  std::optional<uint16_t> tenor_days;  // The longest time from a payment to its due date.
  std::optional<Date> expiry;          // The last day on which the line takes a payment.
  UtcOffset offset;
  bool operator==(const LineTerms&) const = default;

  bool has_expired(uint64_t unix_time_ms) const {
    return expiry && date_at(unix_time_ms, offset) > *expiry;
  }
  std::optional<Date> latest_due(uint64_t unix_time_ms) const {
    if (!tenor_days) return std::nullopt;
    return date_at(unix_time_ms, offset) + *tenor_days;
  }
};

}  // namespace pledger::pool
