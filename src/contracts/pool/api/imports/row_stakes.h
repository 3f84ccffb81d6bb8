// What each of a run of rows counts as for approval, before the wallet has any of them. A
// resumption counts with the line's limit, and so with the grants in the rows above it too.
#pragma once

#include <map>

#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

class RowStakes {
 public:
  // Give it the rows in their order.
  notes::Amount of_next(const pool::Engine& engine, const wallet::Request& row) {
    const notes::Amount own = engine.stake(row);
    if (!row.to) return own;
    if (row.operation == to_wallet(pool::Operation::grant))
      granted_[*row.to] = std::min(granted_[*row.to] + row.amount, notes::kMaxAmount);
    return row.operation == to_wallet(pool::Operation::resume) ? own + granted_[*row.to] : own;
  }

 private:
  std::map<notes::MemberId, notes::Amount> granted_;
};

}  // namespace pledger::service
