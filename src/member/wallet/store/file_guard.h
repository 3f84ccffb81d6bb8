// Stands between one store and its files, and remembers the faults that the libraries hide.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/result.h"
#include "wallet/store/checkpoint_check.h"
#include "wallet/store/file_layer.h"
#include "wallet/store/growth_check.h"
#include "wallet/store/page_prints.h"
#include "wallet/store/pages.h"

namespace pledger::wallet {

// Linux reports a failed sync once, to whoever asks first, and SQLite drops some of those reports.
// SQLCipher reads a damaged page as zeros, which may pass for the end of a long value. So this sees
// every sync, and checks that every page is sound and in the state that was last written. After
// either fault it lets nothing more be written.
class FileGuard final : public sql::FileLayer {
 public:
  explicit FileGuard(const crypto::Key& key, sqlite3_vfs* below = sql::default_layer())
      : FileLayer(below), key_(key.reveal()) {}

  // Pages are checked under the salt of this file, which must be given before any is read.
  void take_salt_from(sqlite3_file* main_file) { main_ = beneath(main_file); }

  // Learns which state each page must have, before any is read. Until then every state passes. It
  // notes damage if the file mixes states. `is_half_copied` says that a crash cut a checkpoint
  // short. The prints of a large store are saved beside `store`, unless that is empty.
  Result<> load_prints(const std::filesystem::path& store, bool is_half_copied);

  // Only a checkpoint writes the store's own file, and it syncs that once it has copied the whole
  // log. These run before each such write and after that sync. If they fail, so does it.
  void watch_checkpoints(std::function<Result<>()> on_copying, std::function<Result<>()> on_copied);

  // From now on a sync also fails if the disk lacks new pages or any that a checkpoint wrote. A
  // checkpoint writes the first page only once all its others are durable. The store's lock, if
  // any, must be held.
  Result<> watch_writes(const std::filesystem::path& store, bool is_locked);

  // Any thread may use these five.
  void note_failed_sync() { has_failed_sync_ = true; }
  void note_damage() { is_damaged_ = true; }
  bool has_failed_read() const { return has_failed_read_; }
  std::optional<Error> damage() const;
  Result<> check_can_write() const;

  // For a read without which a sync cannot be trusted. Its caller ends all syncs if it fails. The
  // store then counts as unreadable, so it is worth opening again, which trusts only the disk.
  int read_back(File file, std::span<uint8_t> out, int64_t offset);

  int read(File file, std::span<uint8_t> out, int64_t offset) override;
  int write(File file, ByteView content, int64_t offset) override;
  int truncate(File file, int64_t size) override;
  int sync(File file, int flags) override;

 private:
  int read_below(File file, std::span<uint8_t> out, int64_t offset);
  bool is_sound(File file, ByteView page, int64_t offset);
  bool is_current(File file, ByteView page, int64_t offset) const;
  Result<bool> has_torn_page();
  void note_frame(ByteView page, int64_t offset);
  int write_below(File file, ByteView content, int64_t offset);
  bool has_kept_the_checkpoint();
  bool sync_alone(File file, int flags);
  bool write_first_page(File file, int flags);
  GrowthCheck& growth_of(File file) { return growth_.at(static_cast<size_t>(file.kind)); }

  const crypto::Key key_;
  File main_{};
  std::function<Result<>()> on_copying_;
  std::function<Result<>()> on_copied_;
  bool holds_first_page_back_ = false;
  Bytes first_page_;  // That of the checkpoint under way, or of one that will be tried again.
  std::optional<PageKeys> keys_;
  std::optional<PagePrints> prints_;
  std::vector<Print> frames_;  // The prints of the log's pages. The next opening checks its sums.
  std::array<GrowthCheck, 3> growth_;  // By kind. That of other files watches nothing.
  CheckpointCheck checkpoint_check_;
  std::mutex sync_mutex_;
  std::atomic<bool> has_failed_sync_ = false;
  std::atomic<bool> has_failed_read_ = false;
  std::atomic<bool> is_damaged_ = false;
};

// Reads an open file as it is, with no check of its pages.
Result<NextPart> parts_of(sql::FileLayer::File file, int64_t part_bytes = 64 << 10);

}  // namespace pledger::wallet
