#include "store/nullifier_checkpoint.h"

namespace pledger::store {
namespace {

constexpr uint8_t kCheckpointVersion = 2;

}  // namespace

Result<NullifierCheckpoint> NullifierCheckpoint::load(FileSystem& disk, const std::string& name) {
  const auto version = read_range(disk, name, 0, sizeof kCheckpointVersion);
  PLEDGER_TRY(version);
  if (version->front() < kCheckpointVersion)
    return fail(kNotFound, "the checkpoint is of an older version");
  return load_checked<NullifierCheckpoint>(disk, name, kCheckpointVersion);
}

Result<> NullifierCheckpoint::save(FileSystem& disk) const {
  PLEDGER_TRY(disk.sync_names());
  return save_checked(disk, kCheckpointName, kCheckpointVersion, *this);
}

}  // namespace pledger::store
