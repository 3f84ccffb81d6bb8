// A recovery takes a validator's disk back to a seal, and gives it a new log. What was there stays
// in the folder, under names that begin with `prefix` and that the store never touches again.
//
// Nothing else may have the disk open. After a failure or a crash, make the same call again.
#pragma once

#include "ledger/types.h"
#include "store/file_system.h"

namespace pledger::store {

Result<> set_log_aside(FileSystem& disk, const std::string& prefix);

// The seals after `last`, and whatever was made from them. If that includes the checkpoint, the
// validator makes it again as after damage.
Result<> set_seals_aside(FileSystem& disk, const std::string& prefix, ledger::SealNumber last);
// Once the seals that it contradicts have been set aside, so that it halts nothing.
Result<> set_rivals_aside(FileSystem& disk, const std::string& prefix);

}  // namespace pledger::store
