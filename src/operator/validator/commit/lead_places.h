// Where the lead would be better placed, by the round trips between the validators alone.
//
// An origin's floor is its round trip to a majority. Its commit takes a detour through the leader,
// and the best leader is the one that makes the worst detour shortest.
#pragma once

#include <vector>

#include "base/loop.h"

namespace pledger::validator {

using RoundTripTable = std::vector<std::vector<Duration>>;

// The rows that are far from `leader` and clearly better, and among those equal to the best. The
// table has at least `majority` rows. The more `jitter` it was measured with, the clearer a gain
// must be.
std::vector<size_t> better_places(const RoundTripTable& table, size_t majority, size_t leader,
                                  Duration jitter);

}  // namespace pledger::validator
