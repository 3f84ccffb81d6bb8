// The calendar of loans. Lender and borrower must count the same days, so nothing here reads a
// clock or a machine's table of time zones.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/result.h"

namespace pledger::pool {

struct Date {
  uint16_t days = 0;  // Since 1970-01-01.

  auto operator<=>(const Date&) const = default;
  int operator-(Date earlier) const { return days - earlier.days; }
  // It stops at the first and the last date.
  Date operator+(int later) const;
};

inline constexpr Date kLastDate{65'378};  // 2148-12-31.

// How far a line's calendar is ahead of UTC. It has no summer time.
struct UtcOffset {
  static constexpr int16_t kMostMinutes = 14 * 60;

  int16_t minutes = 0;
  bool operator==(const UtcOffset&) const = default;
};

Date date_at(uint64_t unix_time_ms, UtcOffset offset);
// The Unix time of the day's last minute.
uint64_t late_on(Date date, UtcOffset offset);

// Such as "2027-04-08" and "+05:30". Parsing accepts only that form.
std::string to_string(Date date);
std::string to_string(UtcOffset offset);
Result<Date> parse_date(std::string_view text);
Result<UtcOffset> parse_utc_offset(std::string_view text);

}  // namespace pledger::pool
