#include "contracts/pool/rules/date.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <chrono>

namespace pledger::pool {
namespace {

constexpr int64_t kMinutesInADay = 1'440;

Date nearest_date(int64_t days) { return {uint16_t(std::clamp<int64_t>(days, 0, kLastDate.days))}; }

// Zero unless there are digits. The callers print what they have read, and compare.
unsigned digits_at(std::string_view text, size_t first, size_t count) {
  const std::string_view part = text.substr(std::min(first, text.size()), count);
  unsigned number = 0;
  std::from_chars(part.begin(), part.end(), number);
  return number;
}

}  // namespace

Date Date::operator+(int later) const { return nearest_date(int64_t{days} + later); }

Date date_at(uint64_t unix_time_ms, UtcOffset offset) {
  return nearest_date((int64_t(unix_time_ms / 60'000) + offset.minutes) / kMinutesInADay);
}

uint64_t late_on(Date date, UtcOffset offset) {
  return uint64_t((date.days + 1) * kMinutesInADay - 1 - offset.minutes) * 60'000;
}

std::string to_string(Date date) {
  const std::chrono::year_month_day day{std::chrono::sys_days(std::chrono::days(date.days))};
  return fmt::format("{}-{:02}-{:02}", int(day.year()), unsigned(day.month()), unsigned(day.day()));
}

Result<Date> parse_date(std::string_view text) {
  using namespace std::chrono;
  const year_month_day named(year(int(digits_at(text, 0, 4))), month(digits_at(text, 5, 2)),
                             day(digits_at(text, 8, 2)));
  const Date date = nearest_date(named.ok() ? sys_days(named).time_since_epoch().count() : 0);
  if (to_string(date) == text) return date;
  return fail("bad_request", "write a day from 1970 to 2148, such as 2027-04-08");
}

std::string to_string(UtcOffset offset) {
  const int minutes = std::abs(offset.minutes);
  return fmt::format("{}{:02}:{:02}", offset.minutes < 0 ? '-' : '+', minutes / 60, minutes % 60);
}

Result<UtcOffset> parse_utc_offset(std::string_view text) {
  const auto minutes = int16_t(digits_at(text, 1, 2) * 60 + digits_at(text, 4, 2));
  const UtcOffset offset{int16_t(text.starts_with('-') ? -minutes : minutes)};
  if (minutes <= UtcOffset::kMostMinutes && to_string(offset) == text) return offset;
  return fail("bad_request", "write an offset from -14:00 to +14:00, such as +05:30");
}

}  // namespace pledger::pool
