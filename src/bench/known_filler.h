// How a driver makes the rows that the ledger was aged with, as each validator did.
#pragma once

#include "cluster/layout.h"
#include "store/filler.h"
#include "wallet/sync/seal_view.h"

namespace pledger::bench {

// The seals after the genesis, up to `last`.
struct KnownFiller {
  ledger::SealNumber last = 1;
  // Whether rows hold notes that members made for themselves. If not, they are hashed unscanned.
  bool has_owners = false;
  // A seal without its header, and with details only if it has owners. Thread-safe.
  std::function<wallet::FetchedSeal(ledger::SealNumber)> make;
};

KnownFiller known_filler(const ledger::LedgerId& ledger, uint64_t notes,
                         store::FillerOwners owners);
Result<KnownFiller> known_filler(const cluster::Layout& layout, const cluster::History& history);

}  // namespace pledger::bench
