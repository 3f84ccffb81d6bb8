// Days, as files write them.
#pragma once

#include <array>
#include <string>

namespace pledger::sheets {

// No request is about an earlier year, so a smaller number that comes first is a day or a month.
inline constexpr int kLeastShortYear = 20;

inline constexpr std::array<const char*, 3> kDateOrders{"day-first", "month-first", "year-first"};
using DateReadings = std::array<std::string, kDateOrders.size()>;

// The day as "2027-04-08" under each of kDateOrders, or empty where it is none. `is_serial` is for
// a workbook's cell that is formatted as a date.
DateReadings readings_of_date(std::string_view cell, bool is_serial);

}  // namespace pledger::sheets
