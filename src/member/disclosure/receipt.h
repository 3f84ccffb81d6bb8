// A receipt as a file: one request with its outcome, and a proof that the ledger holds it.
#pragma once

#include "disclosure/locate.h"
#include "document/files.h"

namespace pledger::disclosure {

// For a request that this member's transaction decided.
Result<document::Json> make_receipt(const Located& found, const proof::Prover& prover,
                                    const notes::ViewingKey& key, const pool::Decision& decision);

// A sentence for the reader of a true receipt, on what might still be false.
std::string_view what_is_not_proved(const document::Json& receipt);

// Needs no key. Fails with `false_receipt` or `bad_document`.
Result<> check_receipt(const Locate& locate, const proof::Verifier& verifier,
                       const document::Json& document);

}  // namespace pledger::disclosure
