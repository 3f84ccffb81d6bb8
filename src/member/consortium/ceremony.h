// A real genesis, in which nobody holds another's secrets. Anyone drafts a Founding from the public
// files; each bank makes its opening from the draft; and everyone assembles the same genesis.
#pragma once

#include "consortium/founding.h"

namespace pledger::consortium {

// Refuses a test charter, an unfit charter or enrolment, repeated keys, and names that look alike.
Result<> check(const Founding& founding);

Result<ledger::Transaction> open_share(const Founding& founding, const notes::SpendingKey& key,
                                       notes::Amount share, const proof::Prover& prover);

struct Assembled {
  ledger::Genesis genesis;
  ledger::SealHash first_seal;  // For the founders to compare.
};

// Verifies that there is one opening by each bank, and runs the founding act as a validator will.
// The same files give the same bytes, in any order.
Result<Assembled> assemble(const Founding& founding, std::vector<ledger::Transaction> openings,
                           const proof::Verifier& verifier);

}  // namespace pledger::consortium
