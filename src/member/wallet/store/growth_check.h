// Reads back from the disk the pages by which one of a store's files has grown.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace pledger::wallet {

// A sparse disk image whose host is full can keep the start of a write, drop the rest, and report
// success. New blocks then read as zeros, which no encrypted page has.
class GrowthCheck {
 public:
  using Read = std::function<bool(std::span<uint8_t> out, int64_t offset)>;

  // At first every page counts as new, since the file's size may include pages that were dropped
  // before a restart. It must keep a locked file open, since closing that would end the lock.
  Result<> watch(const std::filesystem::path& file, bool keeps_open);

  // Any thread may use these three.
  void note_write(size_t bytes, int64_t offset);
  void note_truncation(int64_t size);
  // The offsets of the new pages that the next sync will cover.
  std::vector<int64_t> take_new_pages();

  // Call it after that sync. A page that `read` fails on counts as dropped.
  bool are_on_disk(std::vector<int64_t> pages, const Read& read);

 private:
  std::string path_;
  std::optional<Descriptor> file_;
  std::mutex mutex_;
  int64_t checked_bytes_ = INT64_MAX;
  std::vector<int64_t> new_pages_;
};

}  // namespace pledger::wallet
