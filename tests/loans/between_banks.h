// Two banks that lend to each other. Each accepted payment is a loan on one line, and a payback on
// the other.
#pragma once

#include "loans/audit.h"

namespace pledger::loan_sim {

// Plays a random history, and throws as `audit` does.
void play_between_banks(uint64_t seed, Counts& counts);

}  // namespace pledger::loan_sim
