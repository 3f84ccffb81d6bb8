#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

// Marks a new store, and brings an older one's pending requests and cursor up to date in one atomic
// write, which a group replicates. Fails with `unknown_version` on a store from a later release.
Result<> upgrade_tables(Store& store);

// Whether release 0.5 wrote the store last. Ask before the upgrade.
Result<bool> is_of_release_05(const Store& store);

}  // namespace pledger::wallet
