// The state from which a blank validator starts, in place of replaying all history. A validator
// keeps the one of the newest seal that recorded a segment. Its nullifiers need no copy of their
// own: they are those of the present set from before its position.
#pragma once

#include "ledger/ledger.h"
#include "store/file_system.h"

namespace pledger::store {

// Durable and atomic.
Result<> save_snapshot(FileSystem& disk, const ledger::Snapshot& snapshot);
Result<ledger::Snapshot> load_snapshot(FileSystem& disk);

// A validator that starts from a snapshot needs the seals from this one on whole: those that are
// not coded, and those whose request keys still count.
ledger::SealNumber first_whole_seal(const ledger::Snapshot& snapshot);

}  // namespace pledger::store
