#pragma once

#include "proof/proof.h"
#include "validator/recovery/testimony.h"
#include "validator/setup.h"

namespace pledger::validator {

// The witness left out a body, or gave a body or command that no sound log has.
inline constexpr const char* kLogIsNotWhole = "log_is_not_whole";

// Replays the log's entries after the ledger's head as if all had committed, and seals what is left
// over. The seals stay in memory. It stops before an entry that is malformed or has a false proof,
// and says whether it met none.
Result<bool> replay_log_tail(const Setup& setup, const proof::Verifier& verifier,
                             const std::shared_ptr<store::StoredLedger>& stored,
                             const Testimony& log);

}  // namespace pledger::validator
