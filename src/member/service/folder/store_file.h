// The store in a wallet's data folder, which is encrypted under a key from the seed.
#pragma once

#include "ledger/types.h"
#include "notes/keys.h"
#include "wallet/store/database.h"

namespace pledger::service {

inline constexpr const char* kStoreFile = "wallet.db";
inline constexpr const char* kMemberFile = "group.member";

// Whether the wallet is one of a group's three members.
bool is_in_group(const std::filesystem::path& data);
// An empty file beside `data`, which says so even once that folder is lost or replaced.
std::filesystem::path sign_of_group(const std::filesystem::path& data);
// Fails with `in_group` if either says so.
Result<> check_is_alone(const std::filesystem::path& data);

// Opens the store in `data`, or makes an empty one. It records any sign that the store was put
// back or has lost writes, and rewrites the rows of release 0.1. Fails with `in_use` while the
// wallet runs, and with `in_group` for a member of a group.
Result<std::shared_ptr<wallet::Storage>> open_storage(const std::filesystem::path& data,
                                                      const notes::Seed& seed,
                                                      wallet::Keeping keeping = {});

// The same with no change to its rows, for a member of a group. `open_database` says when it calls
// `on_lost_writes`. A backup that was put in the store's place must match its checksum.
Result<std::shared_ptr<wallet::Storage>> open_store_file(
    const std::filesystem::path& data, const notes::Seed& seed,
    const std::function<Result<>()>& on_lost_writes = {}, wallet::Keeping keeping = {});

// Reads every page of a copy of the store, and fails if it is missing, empty or damaged.
Result<> check_store_copy(const std::filesystem::path& file, const notes::Seed& seed);
// The same for the store in a backup's folder, which stays as it is. It reads from the disk, and
// also checks the backup's checksum.
Result<> check_backups_store(const std::filesystem::path& folder, const notes::Seed& seed);
// Only the checksum, which is enough for a backup that was checked when it was made.
Result<> check_backups_checksum(const std::filesystem::path& folder, const notes::Seed& seed);

// As wallet::read_whole_database.
Result<> read_whole_store(const std::filesystem::path& data, const notes::Seed& seed, size_t bytes,
                          const wallet::TakeBatch& take);

// Fails with `no_store` if the store's file is missing or empty. It opens nothing.
Result<> check_store_is_there(const std::filesystem::path& data);
// As `open_storage`, for a wallet that is to run. A store with no clerks also gets `no_store`.
Result<std::shared_ptr<wallet::Storage>> open_existing_storage(const std::filesystem::path& data,
                                                               const notes::Seed& seed,
                                                               wallet::Keeping keeping = {});

// Records in the copy of the store in `folder` that a wallet which opens it has been restored.
Result<> mark_as_backup(const std::filesystem::path& folder, const notes::Seed& seed);
// The same, and then ends the copy with its checksum, after which it must not be opened.
Result<> finish_backup(const std::filesystem::path& folder, const notes::Seed& seed);

// A store that cannot be read says no.
bool has_read_another_ledger(wallet::Storage& storage, const ledger::LedgerId& ledger);
// Fails if that backup has read another ledger, as after a rehearsal with the same seed.
Result<> check_backups_ledger(const std::filesystem::path& folder, const notes::Seed& seed,
                              const ledger::LedgerId& ledger);

}  // namespace pledger::service
