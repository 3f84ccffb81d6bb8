// Backups at rest: a folder for each, named by its time, with the encrypted seed and the store.
#pragma once

#include <stop_token>

#include "service/folder/config.h"
#include "service/folder/store_file.h"

namespace pledger::service {

std::string backup_name(uint64_t unix_time_ms);

// Starts a backup in `folder` with the encrypted seed. Fails with `storage`, also if a copy of the
// store would leave the wallet's disk nearly full.
Result<> begin_backup(const std::filesystem::path& data, const std::filesystem::path& folder);

// Whether the backup in `folder` may take the place of this wallet's data, which may be lost. It
// must be whole, open with the passphrase and be this party's, and the wallet must be in no group.
Result<> check_restorable(const Config& config, const std::filesystem::path& folder);

// The place, away from the wallet's disk, to which scheduled backups go. It sees only backups with
// this wallet's encrypted seed, so it never removes another wallet's. Every call blocks.
class BackupFolder {
 public:
  BackupFolder(std::filesystem::path place, std::filesystem::path data)
      : place_(std::move(place)), data_(std::move(data)) {}

  // The times of the complete backups, oldest first. The place is never created, since a missing
  // one is probably a disk that is not mounted.
  Result<std::vector<uint64_t>> times() const;
  // Copies the backup in `source`, which gets its name only once it is whole. Then it renames any
  // that are dated later to just before it, and removes the oldest until `kept` are left.
  Result<> add(const std::filesystem::path& source, uint64_t unix_time_ms, size_t kept,
               const std::stop_token& stop) const;
  bool shares_the_wallets_disk() const;

 private:
  Result<std::vector<std::string>> own_names() const;

  std::filesystem::path place_;
  std::filesystem::path data_;
};

}  // namespace pledger::service
