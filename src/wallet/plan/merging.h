// Brings pieces together: for a request that five of them cannot cover, and in quiet times.
#pragma once

#include "wallet/plan/draft.h"

namespace pledger::wallet::plan {

// Holds the pieces, sealed or coming, that a blocked request will need, and returns at most `slots`
// merges of them. Holds nothing if earlier requests hold too much: their change will come. If five
// sealed pieces cover the request after all, the one draft serves it, so a request never just
// waits.
std::vector<Draft> prepare_for(const Want& want, Stock& stock, size_t slots);

// Merges the smallest sealed pieces of a side, if those up to `most` fill a transaction.
std::optional<Draft> merge_smallest(Side side, Stock& stock, Amount most);

}  // namespace pledger::wallet::plan
