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

// Before each start, since the rest may have gone on while this validator was stopped. Until the
// act on its disk has taken effect, it asks the others again, and fails if the act is stale.
Result<> check_installed_act(const Setup& setup, store::FileSystem& disk);

}  // namespace pledger::validator
