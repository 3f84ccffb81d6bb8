#include "service/folder/store_file.h"

#include "base/file_errors.h"
#include "base/settle.h"
#include "crypto/hash.h"
#include "service/clerks/provenance.h"
#include "service/clerks/staff.h"
#include "service/folder/seed_file.h"
#include "wallet/store/backup_checksum.h"
#include "wallet/store/database.h"
#include "wallet/store/leftover_log.h"
#include "wallet/sync/bookmark.h"
#include "wallet/upgrade/old_rows.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

// Release 0.1 put no mark in its backups, so they are known by their files: the store was written
// just after the seed, for its owner alone, and has no write-ahead log.
bool looks_like_a_backup(const fs::path& data) {
  constexpr std::chrono::minutes kLongestBackup{10};
  const fs::path store = data / kStoreFile;
  std::error_code missing;
  if (fs::exists(wallet::log_of(store), missing)) return false;
  if (fs::status(store, missing).permissions() !=
      (fs::perms::owner_read | fs::perms::owner_write)) {
    return false;
  }
  const auto seed_time = fs::last_write_time(data / kSeedFile, missing);
  return !missing && fs::last_write_time(store, missing) < seed_time + kLongestBackup;
}

crypto::Key store_key(const notes::Seed& seed) {
  return crypto::Key(crypto::hash<crypto::KeyBytes>("pledger.wallet.store", seed.reveal()));
}

// Opening the store removes the signs of the loss. A generation far ahead of the store's shows it
// even if a crash comes before the store has recorded it.
Result<> record_lost_writes(const fs::path& data) {
  constexpr uint64_t kFarAhead = 1'000'000;
  const Result<> written = write_generation(data, read_generation(data) + kFarAhead);
  if (written) return {};
  return fail("storage",
              "the wallet's store has lost its last writes, and the wallet starts only once it has "
              "recorded that: " +
                  written.error().message);
}

// In every version, the cursor's row has the ledger's id after its first byte.
bool is_of_another(const ledger::LedgerId& ledger, const std::optional<Bytes>& cursor) {
  return cursor &&
         (cursor->empty() || !wallet::has_prefix(ByteView(*cursor).subspan(1), encode(ledger)));
}

Error lost_store(const fs::path& data) {
  return {"no_store",
          "the wallet's store, " + (data / kStoreFile).string() +
              ", is missing or empty. Put a backup in its place, with no wallet.db-wal beside it, "
              "or run `pledger wallet reset-admin` to rebuild it from the seed and the ledger"};
}

}  // namespace

bool is_in_group(const fs::path& data) {
  std::error_code missing;
  return fs::exists(data / kMemberFile, missing);
}

fs::path sign_of_group(const fs::path& data) { return (data / "").parent_path().concat(".group"); }

Result<> check_is_alone(const fs::path& data) {
  PLEDGER_TRY(check_inode(data / kMemberFile));
  if (std::error_code missing; !is_in_group(data) && !fs::exists(sign_of_group(data), missing)) {
    return {};
  }
  return fail("in_group",
              "this wallet is a member of a group, whose stores change only together. Replace a "
              "member that has lost its data. Only if all three have, move its data folder away, "
              "remove " +
                  sign_of_group(data).string() + " and restore a backup");
}

Result<std::shared_ptr<wallet::Storage>> open_store_file(
    const fs::path& folder, const notes::Seed& seed,
    const std::function<Result<>()>& on_lost_writes, wallet::Keeping keeping) {
  PLEDGER_TRY(check_generation_is_readable(folder));
  PLEDGER_TRY(wallet::check_and_remove_checksum(folder / kStoreFile));
  return wallet::open_database(folder / kStoreFile, store_key(seed), on_lost_writes, keeping);
}

Result<> check_store_copy(const fs::path& file, const notes::Seed& seed) {
  return wallet::check_database(file, store_key(seed));
}

Result<> read_whole_store(const fs::path& data, const notes::Seed& seed, size_t bytes,
                          const wallet::TakeBatch& take) {
  return wallet::read_whole_database(data / kStoreFile, store_key(seed), bytes, take);
}

Result<> check_backups_store(const fs::path& folder, const notes::Seed& seed) {
  const fs::path file = folder / kStoreFile;
  PLEDGER_TRY(settle_on_disk(file));
  PLEDGER_TRY(wallet::check_backup_file(file, store_key(seed)));
  return wallet::check_checksum(file, store_key(seed));
}

bool has_read_another_ledger(wallet::Storage& storage, const ledger::LedgerId& ledger) {
  return is_of_another(ledger,
                       storage.get(wallet::Bookmark::Saved::kTable, {}).value_or(std::nullopt));
}

Result<> check_backups_ledger(const fs::path& folder, const notes::Seed& seed,
                              const ledger::LedgerId& ledger) {
  const auto row = wallet::row_of_backup_file(folder / kStoreFile, store_key(seed),
                                              wallet::Bookmark::Saved::kTable);
  PLEDGER_TRY(row);
  if (!is_of_another(ledger, *row)) return {};
  return fail("wrong_backup", folder.string() + " belongs to another ledger than this wallet");
}

Result<> check_backups_checksum(const fs::path& folder, const notes::Seed& seed) {
  PLEDGER_TRY(settle_on_disk(folder / kStoreFile));
  return wallet::check_checksum(folder / kStoreFile, store_key(seed));
}

Result<std::shared_ptr<wallet::Storage>> open_storage(const fs::path& data, const notes::Seed& seed,
                                                      wallet::Keeping keeping) {
  PLEDGER_TRY(check_is_alone(data));
  const bool was_written_once = looks_like_a_backup(data);  // Opening it would hide that.
  bool has_lost_writes = false;
  auto storage = open_store_file(
      data, seed,
      [&] {
        has_lost_writes = true;
        return record_lost_writes(data);
      },
      keeping);
  PLEDGER_TRY(storage);
  auto provenance = Provenance::load(**storage);
  PLEDGER_TRY(provenance);
  const uint64_t expected = read_generation(data);
  if (has_lost_writes || provenance->generation < expected ||
      (provenance->generation == 0 && was_written_once)) {
    provenance->note_put_back();
    provenance->generation = std::max(provenance->generation, expected) + 1;
    PLEDGER_TRY(provenance->save(**storage));
  }
  // Only now, since a crash during this long step must not hide that the store was put back.
  PLEDGER_TRY(wallet::rewrite_old_rows(**storage));
  return storage;
}

Result<> check_store_is_there(const fs::path& data) {
  if (is_in_group(data)) return {};  // It gets a copy from another member.
  PLEDGER_TRY(check_inode(data / kStoreFile));
  std::error_code missing;
  if (fs::file_size(data / kStoreFile, missing) == 0 || missing) return fail(lost_store(data));
  return {};
}

Result<std::shared_ptr<wallet::Storage>> open_existing_storage(const fs::path& data,
                                                               const notes::Seed& seed,
                                                               wallet::Keeping keeping) {
  auto storage = open_storage(data, seed, keeping);
  PLEDGER_TRY(storage);
  const auto has_clerks = Staff::has_any(**storage);
  PLEDGER_TRY(has_clerks);
  if (!*has_clerks) return fail(lost_store(data));
  return storage;
}

Result<> mark_as_backup(const fs::path& folder, const notes::Seed& seed) {
  auto storage = open_store_file(folder, seed, {}, {.is_copy = true});
  PLEDGER_TRY(storage);
  auto provenance = Provenance::load(**storage);
  PLEDGER_TRY(provenance);
  provenance->note_put_back();
  PLEDGER_TRY(provenance->save(**storage));
  // Closing moves the mark into the main file, which alone is kept. If that fails, the log stays.
  storage->reset();
  if (std::error_code error; fs::exists(wallet::log_of(folder / kStoreFile), error) || error) {
    return fail("storage", "cannot write " + (folder / kStoreFile).string());
  }
  return {};
}

Result<> finish_backup(const fs::path& folder, const notes::Seed& seed) {
  PLEDGER_TRY(mark_as_backup(folder, seed));
  return wallet::add_checksum(folder / kStoreFile);
}

}  // namespace pledger::service
