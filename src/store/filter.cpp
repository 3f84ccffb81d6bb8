#include "store/filter.h"

#include <sys/mman.h>

#include <vector>

#include "base/check.h"

namespace pledger::store {
namespace {

constexpr size_t kBytesPerEntry = 3;  // About one absent key in 20,000 passes.
constexpr size_t kHugePageBytes = 2 << 20;

}  // namespace

Filter::Filter(size_t entries) {
  const size_t count = entries * kBytesPerEntry / sizeof(FilterBlock) + 1;
  const size_t bytes = count * sizeof(FilterBlock);
  // A last huge page is used only if it would be three quarters full.
  const size_t huge_bytes = (bytes + kHugePageBytes / 4) / kHugePageBytes * kHugePageBytes;
  if (huge_bytes == 0) {
    const auto blocks = std::make_shared<std::vector<FilterBlock>>(count);
    memory_ = blocks;
    blocks_ = *blocks;
    return;
  }
  // Its own mapping: in the heap, long-lived filters pin the gaps that merges leave between them.
  size_t mapped = std::max(bytes, huge_bytes) + kHugePageBytes;
  void* start = ::mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PLEDGER_CHECK(start != MAP_FAILED);
  memory_.reset(start, [mapped](void* mapping) { ::munmap(mapping, mapped); });
  std::align(kHugePageBytes, bytes, start, mapped);
  ::madvise(start, huge_bytes, MADV_HUGEPAGE);
  blocks_ = {static_cast<FilterBlock*>(start), count};
}

}  // namespace pledger::store
