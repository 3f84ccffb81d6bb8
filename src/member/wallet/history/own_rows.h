// The rows of the member's own transactions, kept so that a receipt needs nothing from the ledger.
#pragma once

#include "ledger/seal.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

struct OwnRows {
  static constexpr std::string_view kTable = "own_rows";  // By position.

  uint64_t unix_time_ms = 0;  // Of their seal.
  ledger::ScanRow scan;
  ledger::DetailRow detail;

  void save(Store& store, ledger::Position position) const {
    store.put(kTable, ordered_key(position), encode(*this));
  }
  // None for a transaction that release 0.1 read, since it kept no rows.
  static Result<std::optional<OwnRows>> load(const Store& store, ledger::Position position) {
    return store.get_as<OwnRows>(kTable, ordered_key(position));
  }
};

}  // namespace pledger::wallet
