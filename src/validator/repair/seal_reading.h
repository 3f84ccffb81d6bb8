// Reading seals from a peer's reply or from the archive. All of it blocks.
#pragma once

#include "validator/commit/replay.h"

namespace pledger::validator {

// Checks that the files hold whole seals with these numbers, which this ledger may have.
Result<std::vector<FetchedSeal>> read_copies(SealCopies copies, const ledger::Charter& charter);

Result<ledger::SealHeader> archived_header(const store::Archive& archive,
                                           ledger::SealNumber number);

}  // namespace pledger::validator
