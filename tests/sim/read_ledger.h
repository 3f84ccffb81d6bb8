#pragma once

#include "ledger/seal.h"
#include "sim/validators.h"

namespace pledger::sim {

// Reads every validator's feed from the genesis. Each must give the same bytes, and all of them
// unless its disk was damaged. Empty if some seal is nowhere to be had. It goes on after the seals
// that an earlier call gave, since reading coded ones across regions takes many seals' time.
std::vector<ledger::Seal> read_ledger(World& world, Validators& validators,
                                      std::vector<ledger::Seal> seals = {});
std::optional<ledger::SealHeader> read_newest_header(World& world, Validators& validators);

}  // namespace pledger::sim
