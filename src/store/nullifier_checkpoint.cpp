#include "store/nullifier_checkpoint.h"

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kCheckpointVersion = 2;

}  // namespace

Result<NullifierCheckpoint> NullifierCheckpoint::load(FileSystem& disk) {
  const auto version = read_range(disk, kCheckpointName, 0, sizeof kCheckpointVersion);
  PLEDGER_TRY(version);
  if (version->front() < kCheckpointVersion)
    return fail(kNotFound, "the checkpoint is of an older version");
  return load_checked<NullifierCheckpoint>(disk, kCheckpointName, kCheckpointVersion);
}

Result<> NullifierCheckpoint::save(FileSystem& disk) const {
  PLEDGER_TRY(disk.sync_names());
  return save_checked(disk, kCheckpointName, kCheckpointVersion, *this);
}

}  // namespace pledger::store
