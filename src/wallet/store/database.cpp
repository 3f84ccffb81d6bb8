#include "wallet/store/database.h"

#include <fmt/format.h>

#include <deque>
#include <mutex>

#include "base/files.h"
#include "wallet/store/history_table.h"

namespace pledger::wallet {
namespace {

constexpr uint64_t kFormatVersion = 1;

// The cipher's settings are part of the format, and SQLCipher's defaults change between versions.
// These are SQLCipher 3's, with larger pages. A version ignores the pragmas that it does not know.
constexpr const char* kCipher = R"(
  PRAGMA cipher_compatibility = 3;
  PRAGMA cipher_kdf_algorithm = PBKDF2_HMAC_SHA1;
  PRAGMA cipher_hmac_algorithm = HMAC_SHA1;
  PRAGMA cipher_use_hmac = ON;
  PRAGMA cipher_plaintext_header_size = 0;
  PRAGMA cipher_page_size = 4096;)";
// An exclusive lock keeps a second wallet out, and saves the log's index file. NORMAL leaves the
// sync of each commit to `Database::sync`, which does not hold up readers.
constexpr const char* kSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = NORMAL;
  PRAGMA temp_store = MEMORY;
  PRAGMA cache_size = 512;
  PRAGMA journal_size_limit = 4194304;)";
constexpr const char* kCheckpointsOn = "PRAGMA wal_autocheckpoint = 500";
// Without the defaults, a REPLACE might fail on a null. SQLite would then keep a copy of each page
// that it touches, and SQLCipher would encrypt every copy, which makes a write eight times as dear.
constexpr const char* kRowsSchema = R"(
  CREATE TABLE rows(name BLOB DEFAULT x'', key BLOB DEFAULT x'', value BLOB,
                    PRIMARY KEY(name, key)) WITHOUT ROWID;)";
class Database final : public Storage {
 public:
  explicit Database(sql::Connection connection)
      : connection_(std::move(connection)), log_(connection_.log_file()) {}

  Result<> apply(const WriteBatch& batch) override {
    return in_transaction([&] { return write(batch); });
  }

  Result<> reencode_history(std::span<const HistoryRow> rows) override {
    PLEDGER_TRY(in_transaction([&] { return history_table::reencode(connection_, rows); }));
    return sync();
  }

  Result<> sync() override {
    const int status = log_->pMethods->xSync(log_, SQLITE_SYNC_NORMAL);
    if (status != SQLITE_OK) return fail(sql::Connection::error_of(status));
    return {};
  }

  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override {
    std::optional<Bytes> value;
    const auto take = [&](sql::Columns row) {
      value = to_bytes(row.bytes(0));
      return false;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(connection_.query("SELECT value FROM rows WHERE name = ? AND key = ?", take,
                                  as_bytes(table), key));
    return value;
  }

  Result<std::vector<Row>> list(std::string_view table, ByteView prefix) override {
    std::vector<Row> rows;
    const auto take = [&](sql::Columns row) {
      if (!has_prefix(row.bytes(0), prefix)) return false;
      rows.push_back({to_bytes(row.bytes(0)), to_bytes(row.bytes(1))});
      return true;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(
        connection_.query("SELECT key, value FROM rows WHERE name = ? AND key >= ? ORDER BY key",
                          take, as_bytes(table), prefix));
    return rows;
  }

  Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) override {
    std::vector<Bytes> keys;
    const auto take = [&](sql::Columns row) {
      keys.push_back(to_bytes(row.bytes(0)));
      return keys.size() < most;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(connection_.query("SELECT key FROM rows WHERE name = ? AND key >= ? ORDER BY key",
                                  take, as_bytes(table), first));
    return keys;
  }

  Result<std::vector<HistoryRow>> history(const HistoryQuery& query) override {
    auto left = in_turn([&] { return history_table::bounds_of(connection_, query); });
    PLEDGER_TRY(left);
    std::vector<HistoryRow> rows;
    std::deque<history_table::Span> spans;
    while (rows.size() < query.limit && !(spans.empty() && left->empty())) {
      if (query.is_abandoned && query.is_abandoned()) return fail("busy", "the caller has gone");
      const auto lock = take_turn();
      if (spans.empty()) {
        const auto next = history_table::next_spans(connection_, query, *left);
        PLEDGER_TRY(next);
        spans.assign(next->begin(), next->end());
      } else {
        PLEDGER_TRY(history_table::read_some(connection_, query, spans.front(), rows));
      }
      while (!spans.empty() && spans.front().empty()) spans.pop_front();
    }
    return rows;
  }

  // Only a checkpoint changes the main file, so with those paused it is a consistent copy.
  Result<> back_up(const std::filesystem::path& file) override {
    const std::scoped_lock one_at_a_time(backup_mutex_);
    Result<> copied =
        locked_script("PRAGMA wal_checkpoint; PRAGMA wal_autocheckpoint = 0").and_then([&] {
          return copy_main_file(file);
        });
    PLEDGER_TRY(locked_script(kCheckpointsOn));
    return copied;
  }

 private:
  // Whoever waits at the turnstile goes next, so a search cannot starve the wallet's loop.
  std::unique_lock<std::mutex> take_turn() {
    const std::scoped_lock queue(turnstile_);
    return std::unique_lock(mutex_);
  }

  template <class Use>
  std::invoke_result_t<Use> in_turn(Use use) {
    const auto lock = take_turn();
    return use();
  }

  Result<> locked_script(const char* text) {
    return in_turn([&] { return connection_.script(text); });
  }

  Result<> in_transaction(const std::function<Result<>()>& change) {
    const auto lock = take_turn();
    Result<> written = connection_.run("BEGIN").and_then(change).and_then(
        [&] { return connection_.run("COMMIT"); });
    if (!written) (void)connection_.script("ROLLBACK");  // Some errors have already done so.
    return written;
  }

  Result<> write(const WriteBatch& batch) {
    for (const auto& [table, changes] : batch.tables) {
      for (const auto& [key, value] : changes) {
        PLEDGER_TRY(value ? connection_.run("INSERT OR REPLACE INTO rows VALUES(?, ?, ?)",
                                            as_bytes(table), key, *value)
                          : connection_.run("DELETE FROM rows WHERE name = ? AND key = ?",
                                            as_bytes(table), key));
      }
    }
    return history_table::append(connection_, batch.history);
  }

  Result<> copy_main_file(const std::filesystem::path& to) {
    constexpr int64_t kChunkBytes = 64 << 10;
    auto lock = take_turn();
    sqlite3_file* file = connection_.main_file();
    sqlite3_int64 size = 0;
    int status = file->pMethods->xFileSize(file, &size);
    lock.unlock();
    Bytes chunk(kChunkBytes);
    int64_t at = 0;
    const auto next = [&]() -> Result<ByteView> {
      const auto length = static_cast<int>(std::min<int64_t>(kChunkBytes, size - at));
      if (status == SQLITE_OK && length > 0)
        status = file->pMethods->xRead(file, chunk.data(), length, at);
      if (status != SQLITE_OK) return fail(sql::Connection::error_of(status));
      at += length;
      return ByteView(chunk).first(length);
    };
    return write_file_in_parts(to, next, Access::owner_only);
  }

  std::mutex turnstile_;
  std::mutex mutex_;
  std::mutex backup_mutex_;
  sql::Connection connection_;
  sqlite3_file* log_;
};

Result<> set_up(sql::Connection& connection, const crypto::Key& key) {
  // A key in this form is used as it is, without the slow stretching that a password needs.
  PLEDGER_TRY(connection.script("PRAGMA key = \"x'" + to_hex(key.reveal()) + "'\""));
  PLEDGER_TRY(connection.script(kCipher));
  PLEDGER_TRY(connection.script(kSettings));
  PLEDGER_TRY(connection.script(kCheckpointsOn));
  const auto version = connection.number("PRAGMA user_version");
  if (!version) return fail(version.error());
  if (*version == 0U) {
    return connection.script(fmt::format("BEGIN; {} {} PRAGMA user_version = {}; COMMIT;",
                                         kRowsSchema, history_table::kSchema, kFormatVersion));
  }
  if (*version == kFormatVersion) return connection.script(history_table::kSchema);
  return fail("unknown_version", "the wallet's store was written by a later release");
}

}  // namespace

Result<std::shared_ptr<Storage>> open_database(const std::filesystem::path& file,
                                               const crypto::Key& key) {
  auto connection = sql::Connection::open(file);
  if (!connection) return fail(connection.error());
  PLEDGER_TRY(set_up(*connection, key));
  auto database = std::make_shared<Database>(std::move(*connection));
  // A killed process may have left commits that can be read but were never synced.
  PLEDGER_TRY(database->sync());
  return database;
}

}  // namespace pledger::wallet
