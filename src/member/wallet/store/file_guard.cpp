#include "wallet/store/file_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "wallet/store/leftover_log.h"
#include "wallet/store/sql.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {
namespace {

bool is_failed_read(int status) { return status != SQLITE_OK && status != SQLITE_IOERR_SHORT_READ; }

uint32_t page_at(int64_t offset) { return static_cast<uint32_t>(offset / kPageBytes + 1); }
size_t frame_at(int64_t offset) { return (offset - kLogHeaderBytes) / kFrameBytes; }

}  // namespace

Result<NextPart> parts_of(sql::FileLayer::File file, int64_t part_bytes) {
  sqlite3_file* below = file.below;
  sqlite3_int64 size = 0;
  PLEDGER_TRY(sql::result_of(below->pMethods->xFileSize(below, &size)));
  return [=, part = Bytes(part_bytes), at = int64_t{0}]() mutable -> Result<ByteView> {
    const auto length = static_cast<int>(std::min<int64_t>(part_bytes, size - at));
    if (length > 0)
      PLEDGER_TRY(sql::result_of(below->pMethods->xRead(below, part.data(), length, at)));
    at += length;
    return ByteView(part).first(length);
  };
}

Result<> FileGuard::load_prints(const std::filesystem::path& store, bool is_half_copied) {
  PagePrints& prints = prints_.emplace();
  if (!store.empty()) prints.keep_beside(store);
  const auto load = [&](const NextPart& next_page) {
    return next_page().and_then([&](ByteView first_page) -> Result<bool> {
      if (prints.load_saved(first_page)) return true;
      return parts_of(main_).and_then([&](const NextPart& next) { return prints.load_from(next); });
    });
  };
  Result<bool> is_whole = parts_of(main_, kPageBytes).and_then(load);
  // A power cut may leave anything in a page that was being written, and the log will replace it.
  if (is_whole == false && is_half_copied) is_whole = has_torn_page();
  if (!is_whole) has_failed_read_ = true;
  if (is_whole != true) note_damage();
  return check_can_write();
}

// A page of zeros is one that the checkpoint has yet to add.
Result<bool> FileGuard::has_torn_page() {
  return parts_of(main_, kPageBytes).and_then([&](const NextPart& next) -> Result<bool> {
    for (int64_t offset = 0;; offset += kPageBytes) {
      const Result<ByteView> page = next();
      PLEDGER_TRY(page);
      if (page->size() < kPageBytes) return false;
      if (print_of(*page) != 0 && !is_sound(main_, *page, offset)) return true;
    }
  });
}

void FileGuard::watch_checkpoints(std::function<Result<>()> on_copying,
                                  std::function<Result<>()> on_copied) {
  on_copying_ = std::move(on_copying);
  on_copied_ = std::move(on_copied);
}

Result<> FileGuard::watch_writes(const std::filesystem::path& store, bool is_locked) {
  holds_first_page_back_ = true;
  PLEDGER_TRY(growth_of({.kind = Kind::main}).watch(store, is_locked));
  PLEDGER_TRY(checkpoint_check_.watch(store, is_locked));
  return growth_of({.kind = Kind::log}).watch(log_of(store), is_locked);
}

std::optional<Error> FileGuard::damage() const {
  if (!is_damaged_) return std::nullopt;
  return has_failed_read_ ? unreadable_store() : damaged_store();
}

Result<> FileGuard::check_can_write() const {
  if (const auto error = damage()) return fail(*error);
  if (!has_failed_sync_) return {};
  return fail("storage",
              "the wallet's store could not be synced. Mend its disk or give it room, and then "
              "restart the wallet");
}

int FileGuard::read(File file, std::span<uint8_t> out, int64_t offset) {
  const int status = read_below(file, out, offset);
  // SQLite reads a leftover log in whole frames, and checks their running sum.
  if (file.kind == Kind::log && out.size() == kFrameBytes && frame_at(offset) >= frames_.size())
    note_frame(out.last(kPageBytes), offset);
  if (file.kind == Kind::other || out.size() != kPageBytes) return status;
  if (status == SQLITE_OK && is_sound(file, out, offset) && is_current(file, out, offset))
    return SQLITE_OK;
  note_damage();
  // SQLCipher decrypts the page in any case, and would put an error of its own in place of this.
  std::ranges::fill(out, 0);
  return file.kind == Kind::main && offset == 0 ? SQLITE_NOTADB : SQLITE_CORRUPT;
}

int FileGuard::read_below(File file, std::span<uint8_t> out, int64_t offset) {
  const int status = FileLayer::read(file, out, offset);
  if (is_failed_read(status)) has_failed_read_ = true;
  return status;
}

int FileGuard::read_back(File file, std::span<uint8_t> out, int64_t offset) {
  const int status = read_below(file, out, offset);
  if (is_failed_read(status)) note_damage();
  return status;
}

bool FileGuard::is_sound(File file, ByteView page, int64_t offset) {
  std::array<uint8_t, kPageSaltBytes> start{};
  if (!keys_) {
    if (read_below(main_, start, 0) != SQLITE_OK) return false;
    keys_.emplace(key_, start);
  }
  if (file.kind == Kind::main) return keys_->is_sound(page, page_at(offset));
  return read_below(file, start, offset - int64_t{kFrameHeaderBytes}) == SQLITE_OK &&
         keys_->is_sound(page, big_endian_at(start, 0));
}

bool FileGuard::is_current(File file, ByteView page, int64_t offset) const {
  if (file.kind == Kind::main) return !prints_ || prints_->is_current(page, page_at(offset));
  return frame_at(offset) < frames_.size() && frames_[frame_at(offset)] == print_of(page);
}

void FileGuard::note_frame(ByteView page, int64_t offset) {
  frames_.resize(std::max(frames_.size(), frame_at(offset) + 1));
  frames_[frame_at(offset)] = print_of(page);
}

int FileGuard::write(File file, ByteView content, int64_t offset) {
  if (!check_can_write()) return SQLITE_IOERR_WRITE;
  if (file.kind == Kind::main && on_copying_ && !on_copying_()) return SQLITE_IOERR_WRITE;
  if (file.kind == Kind::main && offset == 0 && holds_first_page_back_) {
    first_page_ = to_bytes(content);
    return SQLITE_OK;
  }
  const int status = write_below(file, content, offset);
  if (status == SQLITE_OK) growth_of(file).note_write(content.size(), offset);
  return status;
}

int FileGuard::write_below(File file, ByteView content, int64_t offset) {
  const bool is_page = content.size() == kPageBytes;
  if (file.kind == Kind::log && is_page) note_frame(content, offset);
  if (file.kind != Kind::main) return FileLayer::write(file, content, offset);
  Bytes labelled;
  if (prints_ && is_page && holds_first_page_back_) {
    content = labelled = prints_->labelled(content, page_at(offset));
  } else if (prints_ && is_page) {
    prints_->note_write(content, page_at(offset));
  }
  checkpoint_check_.before_write(content.size(), offset);
  const int status = FileLayer::write(file, content, offset);
  if (status == SQLITE_OK) checkpoint_check_.note_write(content, offset);
  return status;
}

int FileGuard::truncate(File file, int64_t size) {
  if (!check_can_write()) return SQLITE_IOERR_TRUNCATE;
  const std::scoped_lock lock(sync_mutex_);  // A sync may be reading new pages back.
  growth_of(file).note_truncation(size);
  if (file.kind == Kind::main) checkpoint_check_.note_truncation(size);
  if (file.kind == Kind::main && prints_) prints_->note_truncation(size / kPageBytes);
  return FileLayer::truncate(file, size);
}

int FileGuard::sync(File file, int flags) {
  if (!sync_alone(file, flags)) return SQLITE_IOERR_FSYNC;
  if (file.kind != Kind::main) return SQLITE_OK;
  const bool is_copied = write_first_page(file, flags) && (!on_copied_ || on_copied_());
  return is_copied ? SQLITE_OK : SQLITE_IOERR_FSYNC;
}

// SQLite reads the page from the log until the checkpoint's sync has succeeded.
bool FileGuard::write_first_page(File file, int flags) {
  Bytes page = std::exchange(first_page_, {});
  if (page.empty()) {
    if (!prints_ || !prints_->has_unfinished_checkpoint()) return true;
    page.resize(kPageBytes);  // A log from before stamps may lack it, and it needs the new sum.
    if (read(file, page, 0) != SQLITE_OK) return false;
  }
  if (write_below(file, page, 0) != SQLITE_OK || !sync_alone(file, flags)) return false;
  if (prints_) prints_->finish_checkpoint();
  return true;
}

bool FileGuard::has_kept_the_checkpoint() {
  const ReadBack::Found found = checkpoint_check_.look_for_writes();
  if (found == ReadBack::Found::unreadable) has_failed_read_ = is_damaged_ = true;
  return found == ReadBack::Found::all;
}

// One at a time, or a second could succeed while the first is on its way with the only report.
bool FileGuard::sync_alone(File file, int flags) {
  const std::scoped_lock lock(sync_mutex_);
  GrowthCheck& growth = growth_of(file);
  const std::vector<int64_t> new_pages = growth.take_new_pages();
  const auto read = [&](std::span<uint8_t> out, int64_t offset) {
    return read_back(file, out, offset) == SQLITE_OK;
  };
  const auto failed = [&](std::string_view step) {
    spdlog::error("{} failed for a store's {}. The last system error was {}", step,
                  file.kind == Kind::main ? "main file" : "log", errno);
    has_failed_sync_ = true;
    return false;
  };
  if (has_failed_sync_) return false;
  errno = 0;
  if (FileLayer::sync(file, flags) != SQLITE_OK) return failed("a sync");
  if (!growth.are_on_disk(new_pages, read)) return failed("reading new pages back");
  if (file.kind == Kind::main && !has_kept_the_checkpoint())
    return failed("reading a checkpoint back");
  return true;
}

}  // namespace pledger::wallet
