// Fits requests and sealed pieces into transactions.
#pragma once

#include "contracts/pool/wallet/plan/draft.h"

namespace pledger::wallet::plan {

struct Packing {
  std::vector<Draft> drafts;  // Their inputs are off the shelves.
  Wave blocked;               // No five sealed pieces cover these. The largest come first.
  Wave without_slot;
};

// Makes at most `slots` drafts. `crowded` says that proofs are scarcer than pieces.
Packing pack(Wave wave, Stock& stock, const Policy& policy, size_t slots, bool crowded);

}  // namespace pledger::wallet::plan
