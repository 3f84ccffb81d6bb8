// A queue of any length in bounded memory. What does not fit goes to a file that has no name, under
// a key that only this process has. Nothing is synced, and nothing outlives the process.
#pragma once

#include <deque>
#include <filesystem>

#include "base/check.h"
#include "base/codec.h"
#include "base/loop.h"

namespace pledger::wallet {

struct Scratch {
  std::filesystem::path folder;  // With none there is no file, and a spool is soon full.
  size_t chunk_bytes = 2 << 20;
};

// Used from one loop. The file is written and read on the workers.
class Spool {
 public:
  // `on_change` runs after each write and read of the file.
  Spool(Loop& loop, Workers& workers, Scratch scratch, Task on_change);

  template <class T>
  void push(const T& value) {
    append_encoded(newest_, value);
    use_file();
  }

  // None if it is empty, or if the oldest value has yet to come from the file.
  template <class T>
  std::optional<T> pop() {
    if (!has_oldest()) return std::nullopt;
    Decoder decoder(unread_);
    std::optional<T> value(std::in_place);
    PLEDGER_CHECK(decoder.read(*value));
    unread_ = decoder.rest();
    if (unread_.empty()) oldest_ = Bytes();
    use_file();
    return value;
  }

  bool empty() const { return unread_.empty() && !is_file_ahead() && newest_.empty(); }
  // Push no more meanwhile.
  bool is_full() const { return writing_bytes_ + newest_.size() >= 4 * scratch_.chunk_bytes; }
  // It is full and the file takes no more, so only `pop` makes room.
  bool is_stuck() const { return is_full() && !may_write(); }
  // The file did not give back what was written, so no more values will come.
  bool is_lost() const { return is_lost_; }

 private:
  class File;
  struct Chunk {
    uint64_t offset = 0;
    size_t size = 0;
  };

  bool is_file_ahead() const { return !chunks_.empty() || writing_bytes_ > 0; }
  bool may_write() const { return !scratch_.folder.empty() && !has_write_failed_; }
  bool has_oldest();
  void use_file();
  void write_newest();
  void pause_writing(const Error& error);
  void read_oldest();
  void on_file_used();

  Loop& loop_;
  Workers& workers_;
  const Scratch scratch_;
  Task on_change_;
  // The values are in these, in this order: `unread_`, `chunks_`, a write, and `newest_`.
  Bytes oldest_;
  ByteView unread_;  // Of `oldest_`.
  std::deque<Chunk> chunks_;
  size_t writing_bytes_ = 0;
  Bytes newest_;
  std::shared_ptr<File> file_;
  bool is_file_busy_ = false;
  bool has_write_failed_ = false;  // None is tried again for a while.
  bool has_warned_ = false;
  bool is_lost_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
