// Reads back from the disk all that a checkpoint has written to a store's own file.
#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "disk/read_back.h"

namespace pledger::wallet {

// A disk that drops a rewritten block keeps an earlier page there, which passes every other check.
// The log has the only good copy, so it must not be used again. Only checkpoints may call this.
class CheckpointCheck {
 public:
  // It must keep a locked file open, since closing that would end the lock.
  Result<> watch(const std::filesystem::path& file, bool keeps_open);

  void before_write(size_t bytes, int64_t offset) { written_.forget(offset, bytes); }
  void note_write(ByteView content, int64_t offset) { written_.remember(offset, content); }
  void note_truncation(int64_t size) { written_.forget(size, INT64_MAX); }
  // Call it after a sync. It finds all if the file system has no direct reads.
  ReadBack::Found look_for_writes();

 private:
  Result<int> open_direct() const;

  std::filesystem::path path_;
  ReadBack written_{-1};
  std::optional<ReadBack> kept_open_;
};

}  // namespace pledger::wallet
