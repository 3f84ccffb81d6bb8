#pragma once

#include "ledger/validator_set.h"

namespace pledger::ledger {

// How many records come before a position, which is fewer once a recovery has skipped positions.
// Those that a recovery has lost do not count.
uint64_t records_before(Position position, const ValidatorSet& validators);

}  // namespace pledger::ledger
