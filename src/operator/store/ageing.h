// Gives a test ledger a long history: filler seals that follow the genesis.
#pragma once

#include <functional>

#include "ledger/genesis.h"
#include "store/coded/aged_coding.h"
#include "store/filler.h"

namespace pledger::store {

using AgeingProgress = std::function<void(uint64_t notes_done)>;

// Writes the genesis seal and then filler for at least `notes` notes, on all cores. The seals
// depend only on the arguments, so every machine makes the same ones. It goes on from where it was
// interrupted, and refuses a genesis that is not a test's, or a ledger with any other history.
// With `shards`, history beyond their budget is coded, and some empty seals follow, of which
// the last records that.
// It leaves the disk's identity alone: call `init_disk` before or after.
Result<> age(FileSystem& disk, const ledger::Genesis& genesis, uint64_t notes,
             const FillerOwners& owners = {}, const AgeingProgress& progress = {},
             const std::optional<AgedShards>& shards = {}, ledger::Format format = kFillerFormat);

// Gives `to`, which has no seal beyond the genesis, the seals and nullifiers of `from` as hard
// links, which take no space and are never written again. Neither folder may be in use.
// Shards are each validator's own, and are left alone.
Result<> share_history(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace pledger::store
