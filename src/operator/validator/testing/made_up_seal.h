// What the thief of one validator's key would have the others store.
#pragma once

#include "ledger/certificate.h"
#include "ledger/ledger.h"

namespace pledger::validator::testing {

// Gives the body of a validator's reply to a GET of that path.
using Get = std::function<Bytes(const std::string& path)>;

ledger::Seal fetch_seal(const Get& get, ledger::SealNumber number);

// The seal after `last`, with a new majority of governors, and a transaction that has no proof and
// spends these nullifiers, even if they are spent.
ledger::Sealed make_up_seal(const ledger::LedgerId& ledger, const Get& get, ledger::SealNumber last,
                            const ledger::Nullifiers& nullifiers, ledger::LogPoint closed_at);

}  // namespace pledger::validator::testing
