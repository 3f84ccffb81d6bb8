#pragma once

#include <vector>

#include "notes/amount.h"

namespace pledger::cluster {

// Cuts `total` into `count` values like the remains of years of trade, knowing nothing of the
// requests to come. Half are like the benchmark's amounts, log-normal with a sigma of 1.5. The rest
// are change: a uniform share of such an amount. Each is a cent at least, so a small total gives
// fewer. It uses only integers, so that every machine gets the same values from one seed.
std::vector<notes::Amount> hoard_values(notes::Amount total, size_t count, uint64_t seed);

}  // namespace pledger::cluster
