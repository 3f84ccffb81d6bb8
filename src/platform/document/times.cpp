#include "document/times.h"

#include <absl/time/time.h>

namespace pledger::document {

// This spelling must stay, though the API's has three decimals. A receipt or an extract is checked
// by writing it again and comparing, so any other would make some of the released ones false.
std::string format_time(uint64_t unix_time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ",
                          absl::FromUnixMillis(static_cast<int64_t>(unix_time_ms)),
                          absl::UTCTimeZone());
}

Result<uint64_t> parse_time(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time < absl::UnixEpoch() ||
      time >= absl::FromCivil(absl::CivilYear(10000), absl::UTCTimeZone())) {
    return fail("bad_time", "write a time such as 2027-04-01T00:00:00Z");
  }
  return absl::ToUnixMillis(time);
}

}  // namespace pledger::document
