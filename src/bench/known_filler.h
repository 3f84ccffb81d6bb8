#pragma once

#include "cluster/layout.h"
#include "store/filler.h"
#include "wallet/sync/chain.h"

namespace pledger::bench {

// Lets a driver make the rows that the ledger was aged with, as each validator did.
wallet::KnownFiller known_filler(const ledger::LedgerId& ledger, uint64_t notes,
                                 store::FillerOwners owners);
Result<wallet::KnownFiller> known_filler(const cluster::Layout& layout,
                                         const cluster::History& history);

}  // namespace pledger::bench
