// Backups at rest: a folder for each, named by its time, with the encrypted seed and the store.
#pragma once

#include <stop_token>

#include "service/folder/config.h"
#include "service/folder/store_file.h"

namespace pledger::service {

std::string backup_name(uint64_t unix_time_ms);
std::optional<uint64_t> time_of_backup(const std::string& name);

// Starts a backup in `folder` with the encrypted seed. Fails with `storage`, also if a copy of the
// store would leave the wallet's disk nearly full.
Result<> begin_backup(const std::filesystem::path& data, ByteView sealed_seed,
                      const std::filesystem::path& folder);

// For a check of a backup. One failed read is no damage, but a block that never reads is.
bool passes_in_two_tries(const std::function<Result<>()>& check);

// Whether the backup in `folder` may take the place of this wallet's data, which may be lost. It
// must be whole, open with the passphrase and be this party's, and the wallet must be in no group.
Result<> check_restorable(const Config& config, const std::filesystem::path& folder);

// What a store knows of the backups that hold nothing which it lacks.
struct Descent {
  uint64_t sure_ms = 0;         // Of the last that it began when it had caught up.
  std::vector<uint64_t> later;  // The times of those that it has begun since.

  void note(uint64_t time_ms, bool has_caught_up);
  // Fails with `catching_up` if the backup of this time may hold more than the store.
  Result<> check_covers(uint64_t time_ms) const;
};

// The place, away from the wallet's disk, to which scheduled backups go. It sees only backups with
// this wallet's encrypted seed, so it never removes another wallet's. Every call blocks.
class BackupFolder {
 public:
  // A backup that was whole when its store's file looked like this.
  struct Sighting {
    uint64_t time_ms = 0;
    std::array<int64_t, 5> file{};
    bool operator==(const Sighting&) const = default;
  };

  BackupFolder(std::filesystem::path place, Bytes sealed_seed)
      : place_(std::move(place)), sealed_seed_(std::move(sealed_seed)) {}

  // The times of the complete backups, oldest first. The place is never created, since a missing
  // one is probably a disk that is not mounted.
  Result<std::vector<uint64_t>> times() const;
  // The last of those, unless it is damaged. It is read in full unless it still looks as `known`.
  Result<std::optional<Sighting>> last_if_whole(const notes::Seed& seed,
                                                const std::optional<Sighting>& known) const;
  // Copies the backup in `source`, which gets its name only once it is whole. Then it renames any
  // that are dated later to just before it, and removes the oldest until `kept` are left.
  // A store that has not caught up may be an old image, and gives its `descent`. It then fails with
  // `catching_up` unless that covers every backup, and removes none up to `sure_ms`.
  Result<> add(const std::filesystem::path& source, uint64_t unix_time_ms, size_t kept,
               const std::stop_token& stop, const std::optional<Descent>& descent = {}) const;
  bool shares_disk_with(const std::filesystem::path& data) const;

 private:
  Result<std::vector<std::string>> own_names() const;

  std::filesystem::path place_;
  Bytes sealed_seed_;
};

}  // namespace pledger::service
