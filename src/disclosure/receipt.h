// A receipt as a file: one request with its outcome, and a proof that the ledger holds it.
#pragma once

#include "consortium/json.h"
#include "disclosure/locate.h"

namespace pledger::disclosure {

// For a request that this member's transaction decided.
Result<consortium::Json> make_receipt(const Located& found, const proof::Prover& prover,
                                      const notes::ViewingKey& key, const pool::Decision& decision);

// Needs no key. Fails with `false_receipt` or `bad_document`.
Result<> check_receipt(const Locate& locate, const proof::Verifier& verifier,
                       const consortium::Json& document);

}  // namespace pledger::disclosure
