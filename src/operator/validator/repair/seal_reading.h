// Reading seals from a peer's reply, which blocks.
#pragma once

#include "validator/commit/replay.h"

namespace pledger::validator {

// Checks that the files hold whole seals with these numbers, which this ledger may have.
Result<std::vector<FetchedSeal>> read_copies(SealCopies copies, const ledger::Charter& charter);

}  // namespace pledger::validator
