// The version of the store's tables that have none of their own.
#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

// Marks a new store, and brings an older one up to date in one atomic write. Fails with
// `unknown_version` on a store from a later release.
Result<> check_format(Store& store);

}  // namespace pledger::wallet
