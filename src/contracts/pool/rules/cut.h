#pragma once

#include "contracts/pool/rules/builder.h"

namespace pledger::pool {

inline constexpr uint16_t kOpeningPieces = 64;

// Cuts an amount into `pieces` pieces (1 to kOpeningPieces), of which the k-th is about 1/k² of
// the first, so that requests of any size find one that fits. Neighbours share a counted note:
// there are at most six. `side` gives the balances that hold a part of the amount.
std::vector<Output> cut(Amount amount, uint16_t pieces, Balances (*side)(Amount));

inline Balances as_room(Amount amount) { return {.room = amount}; }
inline Balances as_debt(Amount amount) { return {.drawn = amount, .cash = amount}; }

}  // namespace pledger::pool
