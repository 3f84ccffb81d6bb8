// Keeps the mark of a store's log, in a small file beside it that is written in place.
#pragma once

#include "wallet/store/file_guard.h"
#include "wallet/store/leftover_log.h"

namespace pledger::wallet {

// For one thread at a time, apart from `sync`. Once it has its room, a failure ends all writing of
// the store, since a mark that stayed behind might ask for a log that has rightly gone.
class MarkFile {
 public:
  // `found` is what the file holds, if that is still true. Otherwise the file is removed.
  Result<> open(const std::filesystem::path& store, FileGuard& guard, sqlite3_file* main_file,
                const std::optional<LogMark>& found);
  // Makes the file, if there is none. Until then the rest do nothing. It may be tried again.
  Result<> make_room();
  Result<> remove();

  // That many frames of the log are durable.
  Result<> note_frames(sqlite3_file* log, uint32_t frames);
  Result<> note_stage(LogMark::Stage stage);
  // Makes both durable.
  Result<> sync();

  bool has_room() const { return file_ != nullptr; }
  bool is_at(LogMark::Stage stage) const { return mark_.stage == stage; }

 private:
  struct Close {
    void operator()(sqlite3_file* file) const;
  };

  Result<> open_file();
  Result<> read_back(sqlite3_file* layered, std::span<uint8_t> out, int64_t offset);
  Result<> update();
  Result<> write();
  Result<> or_stop_writing(Result<> result);

  std::string path_;  // SQLite keeps a pointer to it.
  bool is_spare_needed_ = false;
  FileGuard* guard_ = nullptr;
  sqlite3_file* main_file_ = nullptr;
  std::unique_ptr<sqlite3_file, Close> file_;
  LogMark mark_;
  bool has_log_id_ = false;  // Only a checkpoint outdates it.
};

// What the file beside `store` holds. One that is missing or torn says nothing. A read that fails
// may pass, so it is an error.
Result<std::optional<LogMark>> read_mark(const std::filesystem::path& store);

}  // namespace pledger::wallet
