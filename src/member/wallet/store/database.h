#pragma once

#include <chrono>
#include <memory>

#include "crypto/cipher.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

struct Keeping {
  // For a host, which must itself keep a second wallet out. The store then takes no lock, caches
  // little, and holds no descriptor while it is idle.
  bool is_one_of_many = false;
  // The caller has seen to it that nothing but a finished close has written the store. If that left
  // no log, opening needs no sync. The first write's also makes the folder durable.
  bool was_closed_cleanly = false;
  // It is opened only to be checked or marked, and must stay one file however large it is.
  bool is_copy = false;
  // So much of each end of the file is wanted soon, and is fetched from the disk in the background.
  int64_t read_ahead_bytes = 0;
  // A store that takes longer than this to fill its log then empties its cache of pages. That would
  // otherwise gain every page that is written, and take days to reach its bound.
  std::chrono::seconds quiet_after{10};
};

// Storage in one SQLCipher file and its write-ahead log, made if absent, with every page encrypted.
// All that it shows is durable. If the log is damaged, cut short, missing or another file's, the
// store opens as of an earlier moment, and `on_lost_writes` runs first, while the signs are there.
// If that fails, so does the opening, and they stay. A store that needs its log to finish a
// checkpoint is damaged without it. So is one with a page that has gone back to an earlier state.
// Errors: `wrong_key`, `in_use` by another wallet, `unknown_version`, `storage`.
Result<std::shared_ptr<Storage>> open_database(const std::filesystem::path& file,
                                               const crypto::Key& key,
                                               const std::function<Result<>()>& on_lost_writes = {},
                                               Keeping keeping = {});

// Reads every page in use of a store that is not open. Fails if it is missing, empty or damaged.
Result<> check_database(const std::filesystem::path& file, const crypto::Key& key);
// The same for a store that is one file, as a backup is. It writes nothing, and ignores any log.
Result<> check_backup_file(const std::filesystem::path& file, const crypto::Key& key);
// Gives all the rows and history of a store that is not open, in batches of about `bytes`. Applied
// in order to an empty store, they make an equal one. It stops at the first error.
using TakeBatch = std::function<Result<>(const WriteBatch&)>;
Result<> read_whole_database(const std::filesystem::path& file, const crypto::Key& key,
                             size_t bytes, const TakeBatch& take);
// Reads the row of that table which has no key, in the same way.
Result<std::optional<Bytes>> row_of_backup_file(const std::filesystem::path& file,
                                                const crypto::Key& key, std::string_view table);

}  // namespace pledger::wallet
