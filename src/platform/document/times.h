// Times as text.
#pragma once

#include <string>

#include "base/result.h"

namespace pledger::document {

// RFC 3339, such as 2027-03-31T23:59:59.5Z. Reading takes any offset, from 1970 to 9999.
std::string format_time(uint64_t unix_time_ms);
Result<uint64_t> parse_time(const std::string& text);

}  // namespace pledger::document
