#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

// Marks a new store, and brings an older one's pending requests and cursor up to date in one atomic
// write, which a group replicates. Fails with `unknown_version` on a store from a later release.
Result<> upgrade_tables(Store& store);

enum class LastWriter : uint8_t { other, release_05, release_06 };
// Which release wrote the store last. Ask before the upgrade.
Result<LastWriter> last_writer_of(const Store& store);

}  // namespace pledger::wallet
