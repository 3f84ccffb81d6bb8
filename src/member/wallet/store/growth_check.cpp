#include "wallet/store/growth_check.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "wallet/store/pages.h"
#include "wallet/store/patient_open.h"

namespace pledger::wallet {
namespace {

// Linux caches a file in aligned pieces of up to this size, and drops only whole ones.
constexpr int64_t kLargestFolioBytes = 2 << 20;
// Each read waits for the disk. SQLite takes none of 128 KiB.
constexpr int64_t kMostReadAtOnce = 96 << 10;
constexpr size_t kEdgeBytes = 8;  // The least that a page of the log has in either of its blocks.
// A page of the main file ends with a sector, and its last bytes are a label that may be zeros.
constexpr size_t kSectorBytes = 512;

bool is_zeros(ByteView bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

}  // namespace

Result<> GrowthCheck::watch(const std::filesystem::path& file, bool keeps_open) {
  path_ = file;
  if (keeps_open && file_.emplace(::open(file.c_str(), O_RDONLY | O_CLOEXEC)).get() < 0)
    return fail("storage", "cannot read " + file.string());
  const std::scoped_lock lock(mutex_);
  checked_bytes_ = 0;
  return {};
}

void GrowthCheck::note_write(size_t bytes, int64_t offset) {
  const std::scoped_lock lock(mutex_);
  if (bytes == kPageBytes && offset + int64_t{kPageBytes} > checked_bytes_) {
    new_pages_.push_back(offset);
  }
}

void GrowthCheck::note_truncation(int64_t size) {
  const std::scoped_lock lock(mutex_);
  if (!path_.empty()) checked_bytes_ = std::min(checked_bytes_, size);
  std::erase_if(new_pages_, [&](int64_t page) { return page + int64_t{kPageBytes} > size; });
}

std::vector<int64_t> GrowthCheck::take_new_pages() {
  const std::scoped_lock lock(mutex_);
  for (const int64_t page : new_pages_) {
    checked_bytes_ = std::max(checked_bytes_, page + int64_t{kPageBytes});
  }
  return std::exchange(new_pages_, {});
}

bool GrowthCheck::are_on_disk(std::vector<int64_t> pages, const Read& read) {
  if (pages.empty()) return true;
  std::ranges::sort(pages);
  const int64_t from = pages.front() / kLargestFolioBytes * kLargestFolioBytes;
  int opened = -1;
  if (!file_) open_patiently([&] { opened = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC); });
  const Descriptor brief(opened);
  if (::posix_fadvise((file_ ? *file_ : brief).get(), from, 0, POSIX_FADV_DONTNEED) != 0)
    return false;
  std::array<uint8_t, kMostReadAtOnce + kPageBytes> room;
  for (auto first = pages.begin(); first != pages.end();) {
    const auto end = std::lower_bound(first, pages.end(), *first + kMostReadAtOnce);
    const auto run = std::span(room).first(end[-1] - *first + kPageBytes);
    // A page of the log lies across two blocks.
    const auto is_whole = [&](int64_t offset) {
      const ByteView page = ByteView(run).subspan(offset - *first, kPageBytes);
      const size_t tail = offset % int64_t{kPageBytes} == 0 ? kSectorBytes : kEdgeBytes;
      return !is_zeros(page.first(kEdgeBytes)) && !is_zeros(page.last(tail));
    };
    if (!read(run, *first) || !std::all_of(first, end, is_whole)) return false;
    first = end;
  }
  return true;
}

}  // namespace pledger::wallet
