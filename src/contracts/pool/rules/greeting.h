// Release 0.5 takes a payback that passes over loans for a plain one, so a bank must know whether
// its borrower reads those. A borrower's wallet says so with each transaction to that bank, in the
// start of the salt. That is the sender's own choice under the relation, and looks random to
// everyone but the two of them. See journal/greeting-a-bank.md.
#pragma once

#include "contracts/pool/rules/reader.h"

namespace pledger::pool {

using SaltStart = std::array<uint8_t, 5>;

// It is `random` itself unless the decisions go from an exporter to a bank.
SaltStart with_greeting(SaltStart random, const notes::Registry& registry,
                        const notes::ViewingKey& key, MemberId self,
                        std::span<const Decision> decisions);

// `first` is the first request that the transaction brought to the bank `self`.
bool is_greeted(const ledger::Salt& salt, const notes::Registry& registry,
                const notes::ViewingKey& key, MemberId self, const Transfer& first);

}  // namespace pledger::pool
