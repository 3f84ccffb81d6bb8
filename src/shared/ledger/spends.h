// What committed records add to the spent set.
#pragma once

#include "ledger/seal.h"
#include "ledger/spent_set.h"

namespace pledger::ledger {

std::array<SpentEntry, kNullifiersPerTx> spends_of(const Prepared::Effects& effects,
                                                   Position position);
Result<std::vector<SpentEntry>> spends_of(const Seal& seal);

}  // namespace pledger::ledger
