#include "store/filter.h"

#include <sys/mman.h>

#include "base/check.h"

namespace pledger::store {
namespace {

constexpr size_t kBytesPerEntry = 3;  // About one absent key in 6,000 passes.
constexpr size_t kHugePageBytes = 2 << 20;

}  // namespace

Filter::Filter(size_t entries) : size_(entries * kBytesPerEntry / sizeof(FilterBlock) + 1) {
  const size_t bytes = size_ * sizeof(FilterBlock);
  // A last huge page is used only if it would be three quarters full.
  const size_t huge_bytes = (bytes + kHugePageBytes / 4) / kHugePageBytes * kHugePageBytes;
  void* memory = nullptr;
  const size_t alignment = huge_bytes > 0 ? kHugePageBytes : alignof(FilterBlock);
  PLEDGER_CHECK(::posix_memalign(&memory, alignment, std::max(bytes, huge_bytes)) == 0);
  if (huge_bytes > 0) ::madvise(memory, huge_bytes, MADV_HUGEPAGE);
  blocks_.reset(static_cast<FilterBlock*>(memory));
  std::ranges::uninitialized_value_construct(blocks());
}

}  // namespace pledger::store
