// One seed in which a validator lies. It has no wallets or relays, so that it is cheap.
#pragma once

#include "sim/report.h"

namespace pledger::sim {

inline constexpr size_t kFewestWithLiar = 3;
inline constexpr size_t kMostWithLiar = 60;

Report simulate_liar(size_t validators, uint64_t seed, bool is_traced = false);

}  // namespace pledger::sim
