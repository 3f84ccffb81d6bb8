// The rows of the member's own transactions, as releases 0.2 to 0.6 kept them. See KeptRow.
#pragma once

#include "ledger/seal.h"

namespace pledger::wallet {

struct OwnRows {
  static constexpr std::string_view kTable = "own_rows";  // By position.

  uint64_t unix_time_ms = 0;  // Of their seal.
  ledger::ScanRow scan;
  ledger::DetailRow detail;
};

}  // namespace pledger::wallet
