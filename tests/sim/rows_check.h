#pragma once

#include "ledger/seal.h"
#include "sim/report.h"
#include "wallet/store/storage.h"

namespace pledger::sim {

// Each entry of the store's history must have its row, from which a reader who has these seals gets
// the entry's position and time. Whatever the store has beyond them is left out.
void check_kept_rows(Report& report, wallet::Storage& storage, std::span<const ledger::Seal> seals);

}  // namespace pledger::sim
