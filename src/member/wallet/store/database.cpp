#include "wallet/store/database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <deque>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "base/file_errors.h"
#include "base/files.h"
#include "base/settle.h"
#include "wallet/store/brief_files.h"
#include "wallet/store/file_guard.h"
#include "wallet/store/history_table.h"
#include "wallet/store/mark_file.h"

namespace pledger::wallet {
namespace {

constexpr uint64_t kFormatVersion = 1;
// The main file has this version while a log may hold commits. So that file alone shows whether it
// was closed, or has lost its log and its mark together.
constexpr uint64_t kVersionInUse = kFormatVersion | 1 << 16;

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
  PRAGMA cache_size = 8192;
  PRAGMA journal_size_limit = 4194304;)";
constexpr int kLogPagesPerCheckpoint = 500;
// Without the defaults, a REPLACE might fail on a null. SQLite would then keep a copy of each page
// that it touches, and SQLCipher would encrypt every copy, which makes a write eight times as dear.
constexpr const char* kRowsSchema = R"(
  CREATE TABLE rows(name BLOB DEFAULT x'', key BLOB DEFAULT x'', value BLOB,
                    PRIMARY KEY(name, key)) WITHOUT ROWID;)";

Result<> unlock(sql::Connection& connection, const crypto::Key& key) {
  // A key in this form is used as it is, without the slow stretching that a password needs.
  PLEDGER_TRY(connection.script("PRAGMA key = \"x'" + to_hex(key.reveal()) + "'\""));
  return connection.script(kCipher);
}

// 0 for a new store.
Result<uint64_t> known_version(sql::Connection& connection) {
  const auto version = connection.number("PRAGMA user_version");
  PLEDGER_TRY(version);
  if (*version == 0U || *version == kFormatVersion || *version == kVersionInUse) return **version;
  return fail("unknown_version", "the wallet's store was written by a later release");
}

Result<> check_has_content(const std::filesystem::path& file) {
  if (std::error_code missing; std::filesystem::file_size(file, missing) == 0 || missing) {
    return fail("storage", file.string() + " is missing or empty");
  }
  return {};
}

Result<> set_up(sql::Connection& connection, const crypto::Key& key) {
  PLEDGER_TRY(unlock(connection, key));
  PLEDGER_TRY(connection.script(kSettings));
  const auto version = known_version(connection);
  PLEDGER_TRY(version);
  if (*version == 0U) {
    return connection.script(fmt::format("BEGIN; {} {} PRAGMA user_version = {}; COMMIT;",
                                         kRowsSchema, history_table::kSchema, kFormatVersion));
  }
  return connection.script(history_table::kSchema);
}

bool is_one_file(const std::filesystem::path& file) {
  std::error_code error;
  return check_has_content(file) && !exists(log_of(file), error) && !error &&
         !exists(mark_of(file), error) && !error;
}

// The last process left the log as it is between two syncs, so another can go on from there.
bool is_just_as_marked(const LogVerdict& verdict) {
  return !verdict.has_lost_writes && verdict.mark && verdict.frames > 0 &&
         verdict.mark->stage == LogMark::Stage::written && verdict.mark->frames == verdict.frames;
}

// So that a loop does not wait for each page.
void read_ahead(const Descriptor& file, int64_t from, int64_t to,
                const std::stop_token& stop = {}) {
  constexpr int64_t kAtOnce = 128 << 10;  // Linux may ignore the rest of a longer request.
  to = std::min<int64_t>(to, ::lseek(file.get(), 0, SEEK_END));
  for (int64_t at = from; at < to && !stop.stop_requested(); at += kAtOnce)
    ::posix_fadvise(file.get(), at, kAtOnce, POSIX_FADV_WILLNEED);
}

Descriptor opened_to_read(const std::filesystem::path& file) {
  return Descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
}

class Database final : public Storage {
 public:
  explicit Database(const crypto::Key& key, Keeping keeping = {})
      : key_(key.reveal()),
        keeping_(keeping),
        guard_(key, keeping.is_one_of_many ? sql::brief_files() : sql::default_layer()) {
    guard_.watch_checkpoints([this] { return mark_as_copying(); },
                             [this] { return mark_as_copied(); });
  }
  // A store that was closed is one file. The mark goes while the lock is still held.
  ~Database() override {
    if (log_ == nullptr) return;
    if (says_in_use_ && in_transaction([&] { return put_version(kFormatVersion); }))
      says_in_use_ = false;
    if (checkpoint() && !says_in_use_) (void)mark_.remove();
  }

  Result<> open(const std::filesystem::path& file,
                const std::function<Result<>()>& on_lost_writes) {
    // Before any refusal, since the `fsck` that it asks for may clear this sign.
    const bool lacks_mark = has_lost_its_mark(file);
    if (lacks_mark) {
      spdlog::warn("the mark of {} has a damaged inode, so the last writes may be lost",
                   log_of(file).string());
      if (on_lost_writes) PLEDGER_TRY(on_lost_writes());
    }
    PLEDGER_TRY(check_inode(file));
    PLEDGER_TRY(check_inode(log_of(file)));
    PLEDGER_TRY(check_inode(mark_of(file)));
    const bool is_settled = keeping_.was_closed_cleanly && !lacks_mark && is_one_file(file);
    if (is_settled) read_ahead(opened_to_read(file), 0, 256 << 10);  // Closing it ends any lock.
    auto connection = sql::Connection::open(file, guard_.name());
    PLEDGER_TRY(connection);
    connection_ = std::move(*connection);
    guard_.unlist();
    connection_.count_log_pages(log_pages_);
    guard_.take_salt_from(connection_.main_file());
    if (!is_settled) PLEDGER_TRY(holding_file_lock([&] { return settle_files(file); }));
    if (keeping_.read_ahead_bytes > 0) read_both_ends_ahead(file);
    const auto verdict = holding_file_lock([&] { return judge_leftover_log(file); });
    PLEDGER_TRY(verdict);
    if (verdict->is_half_copied) {
      spdlog::error("{} is damaged or missing, and {} says that a crash left it half copied",
                    log_of(file).string(), mark_of(file).filename().string());
      return fail(damaged_store());
    }
    const bool is_copying = verdict->mark && verdict->mark->stage == LogMark::Stage::copying;
    PLEDGER_TRY(holding_file_lock([&] { return load_prints(file, is_copying); }));
    if (verdict->has_lost_writes) {
      spdlog::warn("{} is damaged, missing or not this store's, which lacks the last writes",
                   log_of(file).string());
      if (on_lost_writes) PLEDGER_TRY(on_lost_writes());
    }
    if (std::error_code missing;
        !verdict->may_be_replayed && std::filesystem::exists(log_of(file), missing)) {
      PLEDGER_TRY(rename_durably(log_of(file), log_of(file).concat(".set-aside")));
    }
    PLEDGER_TRY(mark_.open(file, guard_, connection_.main_file(), verdict->mark));
    log_pages_ = static_cast<int>(verdict->frames);
    PLEDGER_TRY(set_up(connection_, key_));
    if (keeping_.is_one_of_many) PLEDGER_TRY(connection_.script("PRAGMA cache_size = 64"));
    PLEDGER_TRY(guard_.watch_writes(file, /*is_locked=*/!keeping_.is_one_of_many));
    const auto version = known_version(connection_);
    PLEDGER_TRY(version);
    says_in_use_ = *version == kVersionInUse;
    const bool lacks_both = says_in_use_ && !has_found_mark_ && log_pages_ == 0 && !is_fresh_copy_;
    if (lacks_both) {
      spdlog::warn("{} was not closed and has no log, so the last writes may be lost",
                   file.string());
      if (on_lost_writes) PLEDGER_TRY(on_lost_writes());
    }
    log_ = connection_.log_file();
    if (verdict->has_lost_writes || lacks_mark || lacks_both) PLEDGER_TRY(check_pages());
    // On a full disk the first write tries again.
    if (log_pages_ > 0 || says_in_use_) (void)mark_.make_room();
    // A new log costs about eight syncs, and after a crash a host opens thousands of stores at
    // once.
    const bool keeps_log = keeping_.is_one_of_many && !lacks_mark && is_just_as_marked(*verdict);
    if (!keeps_log && (!is_settled || log_pages_ > 0)) {
      PLEDGER_TRY(sync());
      PLEDGER_TRY(sync_folder_of(file));
    } else {
      unsynced_folder_ = std::filesystem::absolute(file).parent_path();
    }
    PLEDGER_TRY(load_stamp());
    return keeps_log ? guard_.check_can_write() : begin_new_log();
  }

  // Only reads may follow.
  Result<> open_to_read(const std::filesystem::path& file) {
    auto connection = sql::Connection::open_to_read(file, guard_.name());
    PLEDGER_TRY(connection);
    connection_ = std::move(*connection);
    guard_.take_salt_from(connection_.main_file());
    PLEDGER_TRY(unlock(connection_, key_));
    const auto version = known_version(connection_);
    PLEDGER_TRY(version);
    if (*version == 0U) return fail("storage", file.string() + " holds no store");
    return {};
  }

  Result<> load_prints(const std::filesystem::path& file, bool is_half_copied = false) {
    const Result<> loaded = guard_.load_prints(keeping_.is_copy ? "" : file, is_half_copied);
    if (!loaded && !has_failed_read())
      spdlog::error("{} has a page that is damaged, or older than the rest", file.string());
    return loaded;
  }

  Result<> check_pages() {
    bool is_sound = false;
    const auto take = [&](sql::Columns row) {
      is_sound = as_text(row.bytes(0)) == "ok";
      return false;
    };
    if (!connection_.query("PRAGMA quick_check(1)", take) || !is_sound) guard_.note_damage();
    return guard_.check_can_write();
  }

  Result<> read_whole(size_t most_bytes, const TakeBatch& take) {
    WriteBatch batch;
    size_t bytes = 0;
    Result<> taken;
    const auto count = [&](size_t more) {
      bytes += more;
      if (bytes < most_bytes) return true;
      bytes = 0;
      taken = take(std::exchange(batch, {}));
      return taken.has_value();
    };
    PLEDGER_TRY(connection_.query("SELECT name, key, value FROM rows", [&](sql::Columns row) {
      batch.tables[std::string(as_text(row.bytes(0)))][to_bytes(row.bytes(1))] =
          to_bytes(row.bytes(2));
      return count(row.bytes(1).size() + row.bytes(2).size());
    }));
    PLEDGER_TRY(taken);
    PLEDGER_TRY(connection_.query(
        "SELECT sequence, time, labels, text, body FROM history ORDER BY sequence",
        [&](sql::Columns row) {
          batch.history.push_back({row.number(0), row.number(1),
                                   static_cast<uint32_t>(row.number(2)),
                                   std::string(as_text(row.bytes(3))), to_bytes(row.bytes(4))});
          return count(row.bytes(3).size() + row.bytes(4).size());
        }));
    PLEDGER_TRY(taken);
    if (const auto damaged = damage()) return fail(*damaged);
    return take(batch);
  }

  Result<> apply(const WriteBatch& batch) override {
    return in_transaction([&] { return write(batch); });
  }

  Result<> reencode_history(std::span<const HistoryRow> rows) override {
    PLEDGER_TRY(in_transaction([&] { return history_table::reencode(connection_, rows); }));
    return sync();
  }

  Result<> sync() override {
    PLEDGER_TRY(explained(sql::result_of(log_->pMethods->xSync(log_, SQLITE_SYNC_NORMAL))));
    return explained(in_turn([&] { return mark_frames(); }).and_then([&] { return mark_.sync(); }));
  }

  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override {
    std::optional<Bytes> value;
    const auto take = [&](sql::Columns row) {
      value = to_bytes(row.bytes(0));
      return false;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(noting_damage(connection_.query("SELECT value FROM rows WHERE name = ? AND key = ?",
                                                take, as_bytes(table), key)));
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
    PLEDGER_TRY(noting_damage(
        connection_.query("SELECT key, value FROM rows WHERE name = ? AND key >= ? ORDER BY key",
                          take, as_bytes(table), prefix)));
    return rows;
  }

  Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) override {
    std::vector<Bytes> keys;
    const auto take = [&](sql::Columns row) {
      keys.push_back(to_bytes(row.bytes(0)));
      return keys.size() < most;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(noting_damage(
        connection_.query("SELECT key FROM rows WHERE name = ? AND key >= ? ORDER BY key", take,
                          as_bytes(table), first)));
    return keys;
  }

  Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys,
                                 size_t most) override {
    constexpr const char* kForward =
        "SELECT key, value FROM rows WHERE name = ? AND key >= ? AND key < ? ORDER BY key";
    constexpr const char* kBackward =
        "SELECT key, value FROM rows WHERE name = ? AND key >= ? AND key < ? ORDER BY key DESC";
    std::vector<Row> rows;
    const auto take = [&](sql::Columns row) {
      rows.push_back({to_bytes(row.bytes(0)), to_bytes(row.bytes(1))});
      return rows.size() < most;
    };
    const auto lock = take_turn();
    PLEDGER_TRY(noting_damage(connection_.query(keys.is_backward ? kBackward : kForward, take,
                                                as_bytes(table), keys.first, keys.end)));
    return rows;
  }

  Result<std::vector<HistoryRow>> history(const HistoryQuery& query) override {
    auto left = in_turn([&] { return history_table::bounds_of(connection_, query); });
    PLEDGER_TRY(noting_damage(left));
    std::vector<HistoryRow> rows;
    std::deque<history_table::Span> spans;
    while (rows.size() < query.limit && !(spans.empty() && left->empty())) {
      if (query.is_abandoned && query.is_abandoned()) return fail("busy", "the caller has gone");
      const auto lock = take_turn();
      if (spans.empty()) {
        const auto next = history_table::next_spans(connection_, query, *left);
        PLEDGER_TRY(noting_damage(next));
        spans.assign(next->begin(), next->end());
      } else {
        PLEDGER_TRY(
            noting_damage(history_table::read_some(connection_, query, spans.front(), rows)));
      }
      while (!spans.empty() && spans.front().empty()) spans.pop_front();
    }
    return rows;
  }

  // Only a checkpoint changes the main file, so with those paused it is a consistent copy.
  Result<> back_up(const std::filesystem::path& file) override {
    const std::scoped_lock one_at_a_time(backup_mutex_);
    const auto parts = in_turn([&] {
      is_copying_ = true;
      return checkpoint().and_then([&] { return parts_of(main_file_beneath()); });
    });
    const Result<> copied = parts.and_then(
        [&](const NextPart& next) { return write_file_in_parts(file, next, Access::owner_only); });
    in_turn([&] { is_copying_ = false; });
    return copied.and_then([&] { return check_copy(file); });
  }

  std::optional<Error> damage() const override { return guard_.damage(); }
  bool has_failed_read() const { return guard_.has_failed_read(); }
  // SQLite takes a page that could not be read for a damaged one, or for a sign of a wrong key.
  Error blaming_failed_read(const Error& error) const {
    return has_failed_read() ? unreadable_store() : error;
  }

 private:
  FileGuard::File main_file_beneath() const { return FileGuard::beneath(connection_.main_file()); }

  void read_both_ends_ahead(const std::filesystem::path& file) {
    reading_ahead_ = std::jthread([&opened = read_ahead_from_.emplace(opened_to_read(file)),
                                   bytes = keeping_.read_ahead_bytes](const std::stop_token& stop) {
      const int64_t size = ::lseek(opened.get(), 0, SEEK_END);
      read_ahead(opened, 0, bytes, stop);
      read_ahead(opened, std::max(bytes, size - bytes), size, stop);
    });
  }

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

  template <class T>
  Result<> noting_damage(const Result<T>& read) {
    if (read) return {};
    guard_.note_damage();
    return guard_.check_can_write();
  }

  // SQLite has only "disk I/O error" for what the guard refuses.
  Result<> explained(const Result<>& written) const {
    if (!written) PLEDGER_TRY(guard_.check_can_write());
    return written;
  }

  // For what must not happen to the files of a running wallet, before SQLite has taken its lock.
  template <class Use>
  std::invoke_result_t<Use> holding_file_lock(Use use) {
    sqlite3_file* file = connection_.main_file();
    for (const int level : {SQLITE_LOCK_SHARED, SQLITE_LOCK_RESERVED, SQLITE_LOCK_EXCLUSIVE}) {
      PLEDGER_TRY(sql::result_of(file->pMethods->xLock(file, level)));
    }
    auto result = use();
    PLEDGER_TRY(sql::result_of(file->pMethods->xUnlock(file, SQLITE_LOCK_NONE)));
    return result;
  }

  // What an earlier process left may be readable and not on the disk. The store's own file comes
  // last, since that ends the lock.
  static Result<> settle_files(const std::filesystem::path& file) {
    return settle_own_file(log_of(file))
        .and_then([&] { return settle_own_file(mark_of(file)); })
        .and_then([&] { return settle_own_file(file); })
        .map_error([](const Error& error) { return Error{"storage", error.message}; });
  }

  Result<LogVerdict> judge_leftover_log(const std::filesystem::path& file) {
    std::error_code error;
    const bool is_missing = !std::filesystem::exists(log_of(file), error) && !error;
    const auto mark = read_mark(file);
    has_found_mark_ = mark && *mark;
    if (is_missing && mark && !*mark) return LogVerdict{};
    const auto pages = parts_of(main_file_beneath(), kPageBytes);
    const auto first_page = pages.and_then([](const NextPart& next) { return next(); });
    const auto content = is_missing ? Bytes() : read_file(log_of(file));
    if (!first_page || !content) return fail(unreadable_store());
    if (!mark && !first_page->empty()) return fail(mark.error());  // A new store needs no mark.
    return judge_log(*content, mark.value_or(std::nullopt), *first_page, key_);
  }

  // Only just after a sync of the log, which is also how each checkpoint begins.
  Result<> mark_frames() {
    if (log_pages_ == 0) return {};
    return mark_.note_frames(log_, log_pages_);
  }

  Result<> mark_as_copying() {
    if (!mark_.has_room()) return {};
    if (log_ == nullptr) return fail("storage", "a store that did not open keeps its log");
    if (mark_.is_at(LogMark::Stage::copying)) return {};
    PLEDGER_TRY(mark_frames());
    PLEDGER_TRY(mark_.note_stage(LogMark::Stage::copying));
    return mark_.sync();
  }

  // SQLite lets the log go only once this has succeeded.
  Result<> mark_as_copied() {
    log_pages_ = 0;
    PLEDGER_TRY(mark_.note_stage(LogMark::Stage::copied));
    return mark_.sync();
  }

  Result<> load_stamp() {
    return connection_.number("PRAGMA application_id").map([this](const auto& stamp) {
      stamp_ = static_cast<uint32_t>(*stamp);
    });
  }

  // An empty log has no torn frames from before. On a full disk the old one goes on.
  Result<> begin_new_log() {
    constexpr const char* kEmptyLog = "PRAGMA wal_checkpoint(TRUNCATE)";
    // Every store of an earlier release has the stamp 0, so no requests go in the log after it.
    if (checkpoint(kEmptyLog) && stamp_ == 0 && apply({})) (void)checkpoint(kEmptyLog);
    return guard_.check_can_write();
  }

  Result<> checkpoint(const char* how = "PRAGMA wal_checkpoint") {
    PLEDGER_TRY(guard_.check_can_write());
    PLEDGER_TRY(explained(connection_.script(how)));
    needs_stamp_ = true;
    return {};
  }

  void forget_if_quiet() {
    const auto now = std::chrono::steady_clock::now();
    if (now - std::exchange(log_filled_at_, now) >= keeping_.quiet_after)
      (void)connection_.script("PRAGMA shrink_memory");
  }

  // SQLite syncs the folder of a new log too, but ignores a failure.
  Result<> sync_folder_once() {
    if (unsynced_folder_.empty()) return {};
    const Descriptor folder(::open(unsynced_folder_.c_str(), O_RDONLY | O_CLOEXEC));
    if (folder.get() < 0) return fail("storage", "cannot open the folder of the wallet's store");
    if (::fsync(folder.get()) != 0) guard_.note_failed_sync();
    unsynced_folder_.clear();
    return guard_.check_can_write();
  }

  Result<> in_transaction(const std::function<Result<>()>& change) {
    const auto lock = take_turn();
    // If the main file has no room, the log grows. The guard keeps any worse failure.
    if (log_pages_ >= kLogPagesPerCheckpoint && !is_copying_ && checkpoint()) forget_if_quiet();
    PLEDGER_TRY(guard_.check_can_write());
    PLEDGER_TRY(explained(mark_.make_room()));
    PLEDGER_TRY(sync_folder_once());
    if (!says_in_use_ && !is_copying_) {
      PLEDGER_TRY(commit([&] { return put_version(kVersionInUse); }));
      says_in_use_ = true;
      (void)checkpoint();
      PLEDGER_TRY(guard_.check_can_write());
    }
    return commit(change);
  }

  Result<> put_version(uint64_t version) {
    return connection_.script(fmt::format("PRAGMA user_version = {}", version));
  }

  Result<> commit(const std::function<Result<>()>& change) {
    const uint32_t stamp = needs_stamp_ ? stamp_after(stamp_) : stamp_;
    const auto put_stamp = [&]() -> Result<> {
      if (!needs_stamp_) return {};
      return connection_.script(
          fmt::format("PRAGMA application_id = {}", static_cast<int32_t>(stamp)));
    };
    const Result<> written = connection_.run("BEGIN").and_then(put_stamp).and_then(change).and_then(
        [&] { return connection_.run("COMMIT"); });
    if (!written) {
      (void)connection_.script("ROLLBACK");  // Some errors have already done so.
      return explained(written);
    }
    stamp_ = stamp;
    needs_stamp_ = false;
    return {};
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

  // The copy has this store's very bytes, so its damage is this store's. A failed read is not.
  Result<> check_copy(const std::filesystem::path& file) {
    std::error_code ignored;
    std::filesystem::remove(log_of(file), ignored);
    std::filesystem::remove(mark_of(file), ignored);
    Database copy(key_, {.is_copy = true});
    copy.is_fresh_copy_ = true;
    if (Result<> checked = copy.open(file, {}).and_then([&] { return copy.check_pages(); });
        !checked) {
      std::filesystem::remove(file, ignored);
      if (copy.has_failed_read()) return fail("storage", "cannot read " + file.string());
      if (copy.damage()) return noting_damage(checked);
      return checked;
    }
    return {};
  }

  const crypto::Key key_;
  const Keeping keeping_;
  std::mutex turnstile_;
  std::mutex mutex_;
  std::mutex backup_mutex_;
  FileGuard guard_;
  MarkFile mark_;
  std::string unsynced_folder_;  // Until the names of the log and the mark are durable.
  int log_pages_ = 0;
  std::chrono::steady_clock::time_point log_filled_at_ = std::chrono::steady_clock::now();
  uint32_t stamp_ = 0;
  bool needs_stamp_ = false;
  bool is_copying_ = false;
  bool says_in_use_ = false;
  bool has_found_mark_ = false;
  bool is_fresh_copy_ = false;                 // Of a store in use, just after a checkpoint.
  std::optional<Descriptor> read_ahead_from_;  // Closing it sooner would end the lock.
  std::jthread reading_ahead_;
  sql::Connection connection_;
  sqlite3_file* log_ = nullptr;
};

}  // namespace

Result<std::shared_ptr<Storage>> open_database(const std::filesystem::path& file,
                                               const crypto::Key& key,
                                               const std::function<Result<>()>& on_lost_writes,
                                               Keeping keeping) {
  auto database = std::make_shared<Database>(key, keeping);
  const Result<> opened = database->open(file, on_lost_writes);
  if (!opened) return fail(database->blaming_failed_read(opened.error()));
  return database;
}

Result<> check_database(const std::filesystem::path& file, const crypto::Key& key) {
  PLEDGER_TRY(check_has_content(file));
  Database database(key, {.is_copy = true});
  return database.open(file, {})
      .and_then([&] { return database.check_pages(); })
      .map_error(std::bind_front(&Database::blaming_failed_read, &database));
}

Result<> read_whole_database(const std::filesystem::path& file, const crypto::Key& key,
                             size_t bytes, const TakeBatch& take) {
  PLEDGER_TRY(check_has_content(file));
  Database database(key, {.is_copy = true});
  return database.open(file, {}).and_then([&] { return database.read_whole(bytes, take); });
}

Result<> check_backup_file(const std::filesystem::path& file, const crypto::Key& key) {
  PLEDGER_TRY(check_has_content(file));
  Database database(key, {.is_copy = true});
  PLEDGER_TRY(database.open_to_read(file));
  PLEDGER_TRY(database.load_prints(file));
  return database.check_pages();
}

Result<std::optional<Bytes>> row_of_backup_file(const std::filesystem::path& file,
                                                const crypto::Key& key, std::string_view table) {
  Database database(key);
  return database.open_to_read(file).and_then([&] { return database.get(table, {}); });
}

}  // namespace pledger::wallet
