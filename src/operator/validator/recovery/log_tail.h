#pragma once

#include "proof/proof.h"
#include "validator/recovery/log_check.h"
#include "validator/setup.h"

namespace pledger::validator {

// The witness left out a body, or gave another in its place.
inline constexpr const char* kLogIsNotWhole = "log_is_not_whole";

// Replays the log's entries after the ledger's head as if all had committed, and seals what is left
// over, at the time when its last request was ordered. The seals stay in memory. It stops before an
// entry that has a false proof, and says whether it met none. It may also fail with kLogIsFalse.
Result<bool> replay_log_tail(const Setup& setup, const proof::Verifier& verifier,
                             const std::shared_ptr<store::StoredLedger>& stored,
                             const ChosenLog& chosen);

}  // namespace pledger::validator
