#include "wallet/store/brief_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "wallet/store/file_layer.h"
#include "wallet/store/patient_open.h"

namespace pledger::wallet::sql {
namespace {

struct FileFacts {
  // A new file may get the number of one that was just removed.
  std::tuple<uint64_t, int64_t, uint32_t> number_and_birth;
  int64_t bytes = 0;
};

std::optional<FileFacts> facts_of_file(const char* path) {
  struct statx found{};
  if (::statx(AT_FDCWD, path, 0, STATX_INO | STATX_BTIME | STATX_SIZE, &found) != 0) return {};
  return FileFacts{{found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec},
                   static_cast<int64_t>(found.stx_size)};
}

// A sync may run beside other calls.
class BriefFile : public sqlite3_file {
 public:
  BriefFile(const char* path, int flags) : sqlite3_file{}, path_(path), flags_(flags) {
    // SQLite keeps a list of the main files that it has open, for their locks, and walks it.
    if ((flags & SQLITE_OPEN_MAIN_DB) != 0) flags_ ^= SQLITE_OPEN_MAIN_DB | kPlainFile;
  }
  ~BriefFile() { close_below(); }

  int open() {
    const int status = open_below();
    if (status != SQLITE_OK) return status;
    sector_bytes = below()->pMethods->xSectorSize(below());
    traits = below()->pMethods->xDeviceCharacteristics(below());
    first_ = facts_of_file(path_);
    close_below();
    return first_ ? SQLITE_OK : SQLITE_CANTOPEN;
  }

  std::optional<int64_t> bytes_if_same() const {
    const std::optional<FileFacts> now = facts_of_file(path_);
    if (!now || now->number_and_birth != first_->number_and_birth) return std::nullopt;
    return now->bytes;
  }

  enum class Effect : uint8_t { reads, writes, syncs };

  template <Effect kEffect, auto Method, class... Arguments>
  static int call(sqlite3_file* file, Arguments... arguments) {
    auto& self = *static_cast<BriefFile*>(file);
    std::unique_lock lock(self.mutex_);
    if (!self.is_open_ && !self.open_again()) return SQLITE_IOERR;
    ++self.calls_;
    const uint64_t writes_before = self.writes_;
    lock.unlock();
    const int status = (self.below()->pMethods->*Method)(self.below(), arguments...);
    lock.lock();
    if (kEffect == Effect::writes) ++self.writes_;
    if (kEffect == Effect::syncs && status == SQLITE_OK) {
      self.writes_synced_ = std::max(self.writes_synced_, writes_before);
      // With the first flags, each later sync would sync the folder again.
      self.flags_ = SQLITE_OPEN_READWRITE | kPlainFile;
    }
    if (--self.calls_ == 0 && self.writes_synced_ == self.writes_) self.close_below();
    return status;
  }

  int sector_bytes = 0;
  int traits = 0;
  int flags_given = 0;

 private:
  static constexpr int kPlainFile = SQLITE_OPEN_TRANSIENT_DB;

  sqlite3_file* below() { return room_.data(); }

  int open_below() {
    const int status = system_->xOpen(system_, path_, below(), flags_, &flags_given);
    is_open_ = status == SQLITE_OK;
    return status;
  }

  bool open_again() {
    open_patiently([&] {
      close_below();  // After one failure SQLite may have opened it, only for reading.
      if (bytes_if_same()) open_below();
    });
    return is_open_;
  }

  void close_below() {
    if (std::exchange(is_open_, false)) below()->pMethods->xClose(below());
  }

  sqlite3_vfs* const system_ = default_layer();
  const char* const path_;  // SQLite keeps it until the file is closed.
  std::optional<FileFacts> first_;
  std::mutex mutex_;
  int flags_;
  std::vector<sqlite3_file> room_ = decltype(room_)(system_->szOsFile / sizeof(sqlite3_file) + 1);
  bool is_open_ = false;
  size_t calls_ = 0;
  uint64_t writes_ = 0;  // That have ended.
  uint64_t writes_synced_ = 0;
};

BriefFile& brief(sqlite3_file* file) { return *static_cast<BriefFile*>(file); }

constexpr sqlite3_io_methods kBriefMethods{
    .iVersion = 1,
    .xClose =
        [](sqlite3_file* file) {
          std::destroy_at(&brief(file));
          return SQLITE_OK;
        },
    .xRead = BriefFile::call<BriefFile::Effect::reads, &sqlite3_io_methods::xRead>,
    .xWrite = BriefFile::call<BriefFile::Effect::writes, &sqlite3_io_methods::xWrite>,
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          if (brief(file).bytes_if_same() == size) return SQLITE_OK;
          return BriefFile::call<BriefFile::Effect::writes, &sqlite3_io_methods::xTruncate>(file,
                                                                                            size);
        },
    .xSync = BriefFile::call<BriefFile::Effect::syncs, &sqlite3_io_methods::xSync>,
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          const std::optional<int64_t> bytes = brief(file).bytes_if_same();
          *size = bytes.value_or(0);
          return bytes ? SQLITE_OK : SQLITE_IOERR_FSTAT;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock =
        [](sqlite3_file*, int* is_reserved) {
          *is_reserved = 0;
          return SQLITE_OK;
        },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file* file) { return brief(file).sector_bytes; },
    .xDeviceCharacteristics = [](sqlite3_file* file) { return brief(file).traits; }};

int open_brief(sqlite3_vfs*, const char* path, sqlite3_file* room, int flags, int* given) {
  auto* file = new (room) BriefFile(path, flags);
  const int status = path != nullptr ? file->open() : SQLITE_CANTOPEN;
  if (status != SQLITE_OK) {
    std::destroy_at(file);
    std::construct_at(room);
    return status;
  }
  if (given != nullptr) *given = file->flags_given;
  file->pMethods = &kBriefMethods;
  return SQLITE_OK;
}

}  // namespace

sqlite3_vfs* brief_files() {
  static sqlite3_vfs layer = [] {
    sqlite3_vfs made = *default_layer();
    made.szOsFile = sizeof(BriefFile);
    made.xOpen = open_brief;
    return made;
  }();
  return &layer;
}

}  // namespace pledger::wallet::sql
