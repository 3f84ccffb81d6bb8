#include "wallet/store/mark_file.h"

#include "base/codec.h"
#include "base/files.h"
#include "crypto/hash.h"
#include "wallet/store/sql.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {
namespace {

constexpr uint8_t kMarkVersion = 1;

struct CheckedMark {
  LogMark mark;
  crypto::KeyBytes hash;
};

crypto::KeyBytes hash_of(const LogMark& mark) {
  return crypto::hash<crypto::KeyBytes>("pledger.wallet.log-mark", mark);
}

// Past the guard, which would refuse a write to the mark of a store that has a damaged page.
Result<> read_beneath(sqlite3_file* layered, std::span<uint8_t> out, int64_t offset) {
  sqlite3_file* file = sql::FileLayer::beneath(layered).below;
  return sql::result_of(
      file->pMethods->xRead(file, out.data(), static_cast<int>(out.size()), offset));
}

Result<> write_beneath(sqlite3_file* layered, ByteView bytes) {
  sqlite3_file* file = sql::FileLayer::beneath(layered).below;
  return sql::result_of(
      file->pMethods->xWrite(file, bytes.data(), static_cast<int>(bytes.size()), 0));
}

}  // namespace

Result<std::optional<LogMark>> read_mark(const std::filesystem::path& store) {
  const std::filesystem::path file = mark_of(store);
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return std::nullopt;
  const auto bytes = read_file(file);
  if (!bytes) return fail(unreadable_store());
  const auto found = decode_versioned<CheckedMark>(kMarkVersion, *bytes);
  if (!found || found->hash != hash_of(found->mark)) return std::nullopt;
  return found->mark;
}

void MarkFile::Close::operator()(sqlite3_file* file) const {
  if (file->pMethods != nullptr) file->pMethods->xClose(file);
  sqlite3_free(file);
}

Result<> MarkFile::open(const std::filesystem::path& store, FileGuard& guard,
                        sqlite3_file* main_file, const std::optional<LogMark>& found) {
  path_ = std::filesystem::absolute(mark_of(store));
  is_spare_needed_ = needs_spare_mark(store);
  guard_ = &guard;
  main_file_ = main_file;
  if (!found) return remove();
  mark_ = *found;
  return open_file();
}

// As a journal, so that SQLite gives it the store's owner and permissions, and syncs its folder.
Result<> MarkFile::open_file() {
  constexpr int kFlags = SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
  sqlite3_vfs* layer = guard_->vfs();
  auto* memory = static_cast<sqlite3_file*>(sqlite3_malloc(layer->szOsFile));
  if (memory == nullptr) return sql::result_of(SQLITE_NOMEM);
  const int status = layer->xOpen(layer, path_.c_str(), memory, kFlags, nullptr);
  file_.reset(memory);
  if (status != SQLITE_OK) file_.reset();
  return sql::result_of(status);
}

Result<> MarkFile::make_room() {
  if (file_) return {};
  PLEDGER_TRY(read_beneath(main_file_, mark_.store_id, kStoreIdOffset));
  Result<> made = open_file().and_then([&] { return write(); }).and_then([&] { return sync(); });
  if (!made) std::ignore = remove();
  return made;
}

Result<> MarkFile::remove() {
  file_.reset();
  has_log_id_ = false;
  std::error_code error;
  std::filesystem::remove(path_, error);
  if (error) return fail("storage", "cannot remove " + path_ + ": " + error.message());
  // An empty spare tells the next start that the damaged mark has been allowed for.
  if (is_spare_needed_ && open_file()) file_.reset();
  return {};
}

Result<> MarkFile::note_frames(sqlite3_file* log, uint32_t frames) {
  if (!file_) return {};
  if (is_at(LogMark::Stage::copied)) mark_.stage = LogMark::Stage::written;
  mark_.frames = frames;
  // Reading the log's id would wait for the disk, since the check of its growth empties its cache.
  if (std::exchange(has_log_id_, true)) return or_stop_writing(update());
  return or_stop_writing(
      read_back(log, mark_.log_id, kLogIdOffset).and_then([&] { return update(); }));
}

Result<> MarkFile::note_stage(LogMark::Stage stage) {
  if (!file_) return {};
  mark_.stage = stage;
  has_log_id_ = false;
  return or_stop_writing(update());
}

Result<> MarkFile::sync() {
  if (!file_) return {};
  return sql::result_of(file_->pMethods->xSync(file_.get(), SQLITE_SYNC_NORMAL));
}

Result<> MarkFile::read_back(sqlite3_file* layered, std::span<uint8_t> out, int64_t offset) {
  return sql::result_of(guard_->read_back(sql::FileLayer::beneath(layered), out, offset));
}

Result<> MarkFile::update() {
  PLEDGER_TRY(read_back(main_file_, mark_.store_id, kStoreIdOffset));
  return write();
}

Result<> MarkFile::write() {
  return write_beneath(file_.get(),
                       encode_versioned(kMarkVersion, CheckedMark{mark_, hash_of(mark_)}));
}

Result<> MarkFile::or_stop_writing(Result<> result) {
  if (!result) guard_->note_failed_sync();
  return result;
}

}  // namespace pledger::wallet
