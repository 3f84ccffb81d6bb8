// A thin owner of SQLite's handles. Not thread-safe.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::wallet::sql {

// The current row of a query. Views last until the next row.
class Columns {
 public:
  explicit Columns(sqlite3_stmt* statement) : statement_(statement) {}

  uint64_t number(int column) const { return sqlite3_column_int64(statement_, column); }
  ByteView bytes(int column) const {
    const auto* data = static_cast<const uint8_t*>(sqlite3_column_blob(statement_, column));
    return {data, static_cast<size_t>(sqlite3_column_bytes(statement_, column))};
  }

 private:
  sqlite3_stmt* statement_;
};

class Connection {
 public:
  // `layer` names a FileLayer.
  static Result<Connection> open(const std::filesystem::path& file, const char* layer = nullptr);

  // It reads that one file, takes no lock, and writes nothing, not even beside it.
  static Result<Connection> open_to_read(const std::filesystem::path& file, const char* layer);

  // Runs any number of statements that take no values.
  Result<> script(const std::string& text);

  // Calls `on_row(Columns)` until it returns false. `text` must be a literal: it is compiled once.
  template <class OnRow, class... Values>
  Result<> query(const char* text, OnRow on_row, const Values&... values) {
    sqlite3_stmt* statement = compiled(text);
    if (statement == nullptr) return fail(last_error());
    [[maybe_unused]] int place = 0;
    (bind(statement, ++place, values), ...);
    int status = sqlite3_step(statement);
    while (status == SQLITE_ROW && on_row(Columns(statement))) status = sqlite3_step(statement);
    sqlite3_reset(statement);
    if (status != SQLITE_ROW && status != SQLITE_DONE) return fail(error_of(status));
    return {};
  }

  template <class... Values>
  Result<> run(const char* text, const Values&... values) {
    return query(text, [](Columns) { return true; }, values...);
  }

  // The first column of the first row.
  template <class... Values>
  Result<std::optional<uint64_t>> number(const char* text, const Values&... values) {
    std::optional<uint64_t> found;
    const auto take = [&](Columns row) {
      found = row.number(0);
      return false;
    };
    PLEDGER_TRY(query(text, take, values...));
    return found;
  }

  // Keeps `pages` at the length of the write-ahead log as of the last commit. This takes the place
  // of SQLite's automatic checkpoints.
  void count_log_pages(int& pages);

  // The open files. Opening and closing the database's a second time would drop its lock.
  sqlite3_file* main_file() const { return file(SQLITE_FCNTL_FILE_POINTER); }
  sqlite3_file* log_file() const { return file(SQLITE_FCNTL_JOURNAL_POINTER); }

  static Error error_of(int status);

 private:
  struct Close {
    void operator()(sqlite3* handle) const { sqlite3_close_v2(handle); }
    void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
  };

  static Result<Connection> open_with(const char* name, int flags, const char* layer);
  sqlite3_stmt* compiled(const char* text);
  sqlite3_file* file(int which) const;
  Error last_error() const { return error_of(sqlite3_errcode(handle_.get())); }
  static void bind(sqlite3_stmt* statement, int place, uint64_t value);
  static void bind(sqlite3_stmt* statement, int place, ByteView value);

  std::unique_ptr<sqlite3, Close> handle_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, Close>> statements_;
};

inline Result<> result_of(int status) {
  if (status != SQLITE_OK) return fail(Connection::error_of(status));
  return {};
}

}  // namespace pledger::wallet::sql
