#include "service/folder/carried_store.h"

#include "base/files.h"
#include "service/clerks/audit_trail.h"
#include "service/folder/store_file.h"
#include "wallet/store/leftover_log.h"
#include "wallet/sync/carried_tables.h"
#include "wallet/sync/keyring.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

Result<bool> has_rows(wallet::Storage& storage, std::string_view table) {
  return storage.keys(table, {}, 1).map([](const auto& keys) { return !keys.empty(); });
}

Result<> check_has_nothing_to_lose(const fs::path& data, const notes::Seed& seed) {
  const auto storage = open_storage(data, seed);
  const auto history = storage.and_then([](const auto& own) { return own->history({.limit = 1}); });
  PLEDGER_TRY(history);
  const auto has_caught_up = has_rows(**storage, "sync.head");
  PLEDGER_TRY(has_caught_up);
  if (history->empty() || !*has_caught_up) return {};
  return fail("exists", "this wallet has read its member's history already, and needs no other");
}

// Leaves the old store as one file in `folder`.
Result<> copy_old_store(const OldStore& old, const fs::path& folder) {
  std::error_code ignored;
  const fs::path file = fs::is_directory(old.place, ignored) ? old.place / kStoreFile : old.place;
  if (!fs::is_regular_file(file, ignored))
    return fail("not_found", "there is no wallet's store at " + file.string());
  // This fails if its wallet runs, and otherwise moves the log into the file.
  if (fs::exists(wallet::log_of(file), ignored))
    PLEDGER_TRY(open_storage(file.parent_path(), old.seed));
  PLEDGER_TRY(copy_large_file(file, folder / kStoreFile, Access::owner_only, [] { return false; }));
  const auto storage = open_store_file(folder, old.seed, {}, {.is_copy = true});
  if (!storage && storage.error().code == "wrong_key")
    return fail("wrong_key", "the old seed does not open " + file.string());
  PLEDGER_TRY(storage);
  const auto is_replaying = has_rows(**storage, "replay_steps.1");
  PLEDGER_TRY(is_replaying);
  if (!*is_replaying) return {};
  return fail("conflict",
              "the old wallet was still asking again for what a recovery of the ledger had lost. "
              "Give a backup from before that recovery, or let the new wallet read the ledger");
}

Result<> write_new_store(const fs::path& from, const notes::Seed& old_seed, const fs::path& folder,
                         const notes::Seed& seed) {
  constexpr size_t kBatchBytes = 4 << 20;
  const auto opened = open_store_file(folder, seed, {}, {.is_copy = true});
  PLEDGER_TRY(opened);
  wallet::Storage& storage = **opened;
  PLEDGER_TRY(read_whole_store(from, old_seed, kBatchBytes, [&](const wallet::WriteBatch& batch) {
    return storage.apply(carried_part_of(batch));
  }));
  PLEDGER_TRY(wallet::Keyring::hand_over(storage, viewing_key(notes::spending_key(old_seed)),
                                         viewing_key(notes::spending_key(seed))));
  return AuditTrail::add(storage, {EventType::wallet_restored},
                         "moved to a new seed, and left the clerks and their requests");
}

Result<> carry_through(const fs::path& scratch, const OldStore& old, const fs::path& data,
                       const notes::Seed& seed) {
  const fs::path copy = scratch / "old";
  const fs::path made = scratch / "new";
  PLEDGER_TRY(make_folders(copy));
  PLEDGER_TRY(make_folders(made));
  PLEDGER_TRY(copy_old_store(old, copy));
  PLEDGER_TRY(write_new_store(copy, old.seed, made, seed));
  for (const fs::path& folder : {made, data}) {
    if (std::error_code error; fs::exists(wallet::log_of(folder / kStoreFile), error) || error)
      return fail("storage", "cannot write " + (folder / kStoreFile).string());
  }
  return rename_durably(made / kStoreFile, data / kStoreFile);
}

}  // namespace

Result<> carry_store(const OldStore& old, const fs::path& data, const notes::Seed& seed) {
  if (notes::export_seed(old.seed) == notes::export_seed(seed))
    return fail("bad_request", "the old seed is this wallet's own; make it from the new seed");
  PLEDGER_TRY(check_has_nothing_to_lose(data, seed));
  const fs::path scratch = data / "carrying";
  std::error_code ignored;
  fs::remove_all(scratch, ignored);
  const Result<> carried = carry_through(scratch, old, data, seed);
  fs::remove_all(scratch, ignored);
  return carried;
}

}  // namespace pledger::service
