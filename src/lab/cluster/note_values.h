#pragma once

#include <vector>

#include "notes/amount.h"

namespace pledger::cluster {

inline constexpr double kUsualSpread = 1.5;  // That of the benchmark's amounts.
inline constexpr double kMaxSpread = 3;

// Cuts `total` into `count` values like the remains of years of trade, knowing nothing of the
// requests to come. Half are log-normal amounts with a sigma of `spread`. The rest are change: a
// uniform share of such an amount. A spread of 0 gives equal values. Each is a cent at least, so a
// small total gives fewer. Every machine gets the same values from one seed.
std::vector<notes::Amount> note_values(notes::Amount total, size_t count, uint64_t seed,
                                       double spread = kUsualSpread);

}  // namespace pledger::cluster
