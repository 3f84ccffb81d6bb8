// Where a program has read a member's history up to.
//
// A sequence alone does not say that, since a recovery may put another entry under the same number.
// So an event's id also has a check of the entry, of its seal's time and of the balances after it.
// These come from the ledger, so every store of the member gives the same, and can test any id.
#pragma once

#include "service/api/input.h"
#include "wallet/history/history.h"

namespace pledger::service {

// Such as "1792-3fa4c1d09b7e5a26".
std::string event_id_of(const wallet::HistoryEntry& entry);

struct Cursor {
  // Reads `after`, which is an event's id or a bare sequence.
  static std::optional<Cursor> read(Input& input);

  // The sequences among which its entry may be, in a store that has renumbered it or not.
  wallet::HistoryQuery where_to_look() const;
  bool names(const wallet::HistoryEntry& entry) const;

  uint64_t sequence = 0;
  std::string check;  // Empty for a bare sequence.
};

}  // namespace pledger::service
