#pragma once

#include "loans/history.h"

namespace pledger::loan_sim {

using Counts = std::map<std::string, size_t>;

// Books what the clerks said in the ledger's order, and throws where a wallet differs from that.
// If the ledger then `recovers`, all must come back to the same.
void audit(History& history, Counts& counts, bool recovers);

void insist(bool holds, std::string_view promise, const json& shown);
// Returns what is outstanding.
int64_t audit_loans(TestService& office, const LineModel& line, bool is_lender = false);
// Its debits less its credits.
int64_t balance_of(const std::string& account, const std::string& journal);

}  // namespace pledger::loan_sim
