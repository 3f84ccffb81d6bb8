// A ledger as the first release left it: founded in format 1, with requests in flight. No program
// makes such transactions any more, so they are written here, with proofs that check nothing.
#pragma once

#include "sim/founding.h"

namespace pledger::sim {

// Rewrites the genesis in format 1, with notes of several pieces, and fills `old_requests`.
void turn_back_to_format1(Founding& founding);

// A mock proof of any statement.
ledger::Transaction with_proof(const ledger::LedgerId& ledger, ledger::Statement statement);

}  // namespace pledger::sim
