// Release 0.1 kept no lines, so they are worked out from its history. That takes two steps, since
// a wallet that has just opened may not know the members yet.
#pragma once

#include "contracts/pool/wallet/loans/lending.h"

namespace pledger::pool {

// The committed grants, releases and payments, oldest first. Call it as the store is opened.
Result<std::vector<wallet::HistoryEntry>> read_old_dealings(const wallet::Store& store);

// Call it in the task in which the book begins, so that a crash keeps both or neither.
void apply_old_dealings(Lending& lending, const notes::Registry& registry,
                        const std::vector<wallet::HistoryEntry>& dealings);

}  // namespace pledger::pool
