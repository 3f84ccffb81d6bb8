// A bank of release 0.6 sends a payback that passes over loans only to a borrower that has greeted
// it. A borrower's wallet does so with each transaction to that bank, in the start of the salt.
// That is the sender's own choice under the relation, and looks random to everyone but the two of
// them. No wallet of 0.6 reads format 4, which therefore has no greetings.
// See journal/greeting-a-bank.md.
#pragma once

#include "contracts/pool/rules/reader.h"

namespace pledger::pool {

using SaltStart = std::array<uint8_t, 5>;

// It is `random` itself unless the decisions go from an exporter to a bank, before format 4.
SaltStart with_greeting(SaltStart random, const State& state, const notes::ViewingKey& key,
                        MemberId self, std::span<const Decision> decisions);

}  // namespace pledger::pool
