// The tables in which listeners note what governance has done. They follow from the seals alone.
// Each listener empties its own at the first seal, so whoever starts later must see to them.
#pragma once

#include <array>
#include <string_view>

namespace pledger::wallet {

inline constexpr std::string_view kPeriodEndsTable = "period_ends";  // By act.
inline constexpr std::string_view kMissedPeriodTable = "period_ends.missed";
inline constexpr std::string_view kFatesTable = "proposal_fates.1";  // By hash.
inline constexpr std::array kChronicleTables{kPeriodEndsTable, kMissedPeriodTable, kFatesTable};

}  // namespace pledger::wallet
