#pragma once

#include "loans/history.h"

namespace pledger::loan_sim {

using Counts = std::map<std::string, size_t>;

// Books what the clerks said in the ledger's order, and throws where a wallet differs from that.
void audit(History& history, Counts& counts);

}  // namespace pledger::loan_sim
