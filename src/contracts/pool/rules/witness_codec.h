// The witness of a pool transaction, as it travels to a prover on another machine.
#pragma once

#include "proof/proof.h"

namespace pledger::pool {

// Reads what RequestWitness::encoded wrote. The result's state has no members.
Result<std::shared_ptr<const proof::Witness>> decode_witness(const ledger::LedgerId& ledger,
                                                             ByteView bytes);

}  // namespace pledger::pool
