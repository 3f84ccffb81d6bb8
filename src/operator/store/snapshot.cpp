#include "store/snapshot.h"

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kSnapshotVersion = 1;

}  // namespace

Result<> save_snapshot(FileSystem& disk, const ledger::Snapshot& snapshot) {
  return save_checked(disk, kSnapshotName, kSnapshotVersion, snapshot);
}

Result<ledger::Snapshot> load_snapshot(FileSystem& disk) {
  return load_checked<ledger::Snapshot>(disk, kSnapshotName, kSnapshotVersion);
}

ledger::SealNumber first_whole_seal(const ledger::Snapshot& snapshot) {
  return std::min(snapshot.coded.through,
                  ledger::before_window(snapshot.checkpoint.header.number)) +
         1;
}

}  // namespace pledger::store
