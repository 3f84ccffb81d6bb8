// A checkpoint that cannot be used may only be unreadable for now, and nobody may have another. So
// it is kept under another name, with its runs, until it is taken back or one as new is durable.
//
// The number in that name is above those of all its runs, and new runs are numbered above it.
#pragma once

#include "store/nullifier_checkpoint.h"

namespace pledger::store {

// Afterwards the disk has no checkpoint in use. Only one is kept, or a lasting fault would fill the
// disk. Any that fails after it came from a peer that has a newer one, or from seals that are still
// here, and is removed.
Result<> set_checkpoint_aside(FileSystem& disk);
// Removes the one in use and the one that is kept, for good.
Result<> remove_checkpoints(FileSystem& disk);

// Fails with kDamaged if a run that it lists was missing when it was set aside.
Result<NullifierCheckpoint> load_kept_checkpoint(FileSystem& disk, uint64_t number);
// In place of the checkpoint in use.
Result<> take_checkpoint_back(FileSystem& disk, uint64_t number);

// The runs with lower numbers belong to the kept checkpoint, and must be left alone.
Result<uint64_t> first_free_run(FileSystem& disk);
// The same, but above every run on the disk too, for a set that is written beside them.
Result<uint64_t> first_unused_run(FileSystem& disk);
// Removes the runs that are neither listed nor kept.
Result<> remove_other_runs(FileSystem& disk, std::span<const RunLabel> listed);

}  // namespace pledger::store
