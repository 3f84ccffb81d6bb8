#include "wallet/store/sql.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include "base/file_errors.h"
#include "wallet/store/file_layer.h"
#include "wallet/store/storage.h"

namespace pledger::wallet::sql {

Result<Connection> Connection::open(const std::filesystem::path& file, const char* layer) {
  auto connection = open_with(file.c_str(), SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, layer);
  PLEDGER_TRY(connection);
  // SQLite settles for reading, and would later say only "disk I/O error".
  if (sqlite3_db_readonly(connection->handle_.get(), "main") == 1) {
    const int number = ::access(file.c_str(), W_OK) == 0 ? EROFS : errno;
    return fail("storage", "cannot write " + file.string() + ": " + explain_file_error(number));
  }
  return connection;
}

Result<Connection> Connection::open_to_read(const std::filesystem::path& file, const char* layer) {
  const std::string path =
      absl::StrReplaceAll(file.string(), {{"%", "%25"}, {"?", "%3F"}, {"#", "%23"}, {"/", "%2F"}});
  return open_with(("file:" + path + "?immutable=1").c_str(),
                   SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, layer);
}

Result<Connection> Connection::open_with(const char* name, int flags, const char* layer) {
  configure_library();
  sqlite3* handle = nullptr;
  const int status = sqlite3_open_v2(name, &handle, flags | SQLITE_OPEN_NOMUTEX, layer);
  Connection connection;
  connection.handle_.reset(handle);
  if (status != SQLITE_OK) return fail(error_of(status));
  return connection;
}

Result<> Connection::script(const std::string& text) {
  const int status = sqlite3_exec(handle_.get(), text.c_str(), nullptr, nullptr, nullptr);
  if (status != SQLITE_OK) return fail(error_of(status));
  return {};
}

void Connection::count_log_pages(int& pages) {
  const auto note = [](void* count, sqlite3*, const char*, int length) {
    *static_cast<int*>(count) = length;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(handle_.get(), note, &pages);
}

// SQLite's longer messages may quote a statement, and one of them holds the key.
Error Connection::error_of(int status) {
  switch (status) {
    case SQLITE_NOTADB:
      return {"wrong_key", "the wallet's store is damaged, or was written under another key"};
    case SQLITE_BUSY:
      return {"in_use", "another wallet has this store open; stop it first"};
    case SQLITE_CORRUPT:
      return damaged_store();
    default:
      return {"storage", std::string("the wallet's store failed: ") + sqlite3_errstr(status)};
  }
}

sqlite3_stmt* Connection::compiled(const char* text) {
  auto& statement = statements_[text];
  if (!statement) {
    sqlite3_stmt* fresh = nullptr;
    sqlite3_prepare_v2(handle_.get(), text, -1, &fresh, nullptr);
    statement.reset(fresh);
  }
  return statement.get();
}

sqlite3_file* Connection::file(int which) const {
  sqlite3_file* found = nullptr;
  sqlite3_file_control(handle_.get(), "main", which, static_cast<void*>(&found));
  return found;
}

void Connection::bind(sqlite3_stmt* statement, int place, uint64_t value) {
  sqlite3_bind_int64(statement, place, static_cast<int64_t>(value));
}

void Connection::bind(sqlite3_stmt* statement, int place, ByteView value) {
  // A null pointer would bind NULL, not an empty value.
  const void* data = value.empty() ? static_cast<const void*>("") : value.data();
  sqlite3_bind_blob64(statement, place, data, value.size(), SQLITE_STATIC);
}

}  // namespace pledger::wallet::sql
