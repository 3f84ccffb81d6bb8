// Days, as files write them.
#pragma once

#include <array>
#include <string>

namespace pledger::sheets {

inline constexpr std::array<const char*, 2> kDateOrders{"day-first", "month-first"};

// The day as "2027-04-08" under each of kDateOrders, or empty where it is none. `is_serial` is for
// a workbook's cell that is formatted as a date.
std::array<std::string, 2> readings_of_date(std::string_view cell, bool is_serial);

}  // namespace pledger::sheets
