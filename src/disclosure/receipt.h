// A receipt as a file: one request with its outcome, and a proof that the ledger holds it.
#pragma once

#include "consortium/json.h"
#include "contracts/pool/receipt.h"
#include "disclosure/ledger_reader.h"

namespace pledger::disclosure {

// For the request that this member's transaction at `position` decided.
Result<consortium::Json> make_receipt(LedgerReader& reader, const proof::Prover& prover,
                                      const notes::ViewingKey& key, ledger::Position position,
                                      const pool::Decision& decision);

// Needs no key. Fails with `false_receipt` or `bad_document`.
Result<> check_receipt(LedgerReader& reader, const proof::Verifier& verifier,
                       const consortium::Json& document);

}  // namespace pledger::disclosure
