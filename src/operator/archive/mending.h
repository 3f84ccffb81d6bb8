// Writes again what a check has found lost, from whoever still has it.
#pragma once

#include "archive/check.h"

namespace pledger::archive {

// An empty mount point must not pass for the storage, so a writer first looks for the mark. This
// writes it if the archive is new, or has lost only that.
Result<> check_is_mounted(Contents& contents, const ledger::Genesis& genesis);

// It moves `lost.first` past what it has mended, also if it then fails.
Result<> mend_seals(Contents& contents, SealRange& lost, const chain::Sources& sources);

// The objects that check_other_objects reads.
Result<> mend_other_objects(const std::shared_ptr<Contents>& contents,
                            const ledger::Genesis& genesis, const ledger::CodedHistory& coded,
                            const chain::Sources& sources);

}  // namespace pledger::archive
