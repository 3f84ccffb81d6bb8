#pragma once

#include "judge/record.h"

namespace pledger::reference {

// Both throw Broken.

// For a record of a wallet that has come to rest: nothing is open unless it needs an approver.
void check_waits(const Record& record);
// For a finished record: all other promises.
void check_outcomes(const Record& record);
// For a history with no fault and no approval.
void check_nobody_starves(const Record& record, Duration longest_wait);

}  // namespace pledger::reference
