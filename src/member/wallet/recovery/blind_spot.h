#pragma once

#include "ledger/recovery.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

// Another store of the member's may have shown lost seals that this one never read.
struct BlindSpot {
  static constexpr std::string_view kTable = "epoch.blind_spot";  // At most one row, with no key.

  static Result<BlindSpot> load(const Store& store) {
    return store.get_as<BlindSpot>(kTable, {}).map([](const std::optional<BlindSpot>& saved) {
      return saved.value_or(BlindSpot());
    });
  }

  ledger::Epoch epoch = 0;   // The last for which that was decided.
  ledger::Position end = 0;  // What came before this position is in doubt.
};

}  // namespace pledger::wallet
