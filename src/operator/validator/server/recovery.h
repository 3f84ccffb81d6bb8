// An operator's two steps in a recovery. The validator must be stopped for both.
#pragma once

#include "validator/recovery/draft.h"
#include "validator/server/config.h"

namespace pledger::validator {

// It asks the other validators itself. `addresses` are the founders' for HTTPS, by id.
Result<RecoveryAct> draft_recovery(const Config& config, std::span<const net::Address> addresses,
                                   Inquiry inquiry);

// It first asks the other validators whether the act is stale.
// Gives whether the disk has the ledger, or must fetch it once the validator runs.
Result<bool> install_recovery(const Config& config, const RecoveryAct& act, bool accepts_loss);

}  // namespace pledger::validator
