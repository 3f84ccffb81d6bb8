// Cuts an opening balance into notes, so that several transactions can be in flight from the start.
#pragma once

#include "contracts/pool/rules/builder.h"

namespace pledger::pool {

// For each of a member's room and its debt, in a test genesis. A wallet keeps about twice as many.
inline constexpr uint16_t kOpeningNotes = 8;

// Cuts the amount into `count` notes that differ by a cent at most, or into single cents if it has
// fewer. `side` gives the balances that hold a part of the amount.
std::vector<Output> cut(Amount amount, size_t count, Balances (*side)(Amount));

inline Balances as_room(Amount amount) { return {.room = amount}; }
inline Balances as_debt(Amount amount) { return {.drawn = amount, .cash = amount}; }

}  // namespace pledger::pool
