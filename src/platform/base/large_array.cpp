#include "base/large_array.h"

#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/allocator.h"
#include "base/check.h"

namespace pledger {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;

struct alignas(64) CacheLine {
  std::array<uint8_t, 64> bytes{};
};

}  // namespace

std::shared_ptr<void> allocate_large(size_t bytes, Placement placement) {
  // A last huge page is used only if it would be three quarters full.
  const size_t huge_bytes = (bytes + kHugePageBytes / 4) / kHugePageBytes * kHugePageBytes;
  if (huge_bytes == 0 || (placement == Placement::warm && is_heap_warm())) {
    const auto lines = std::make_shared<std::vector<CacheLine>>(bytes / sizeof(CacheLine) + 1);
    return {lines, lines->data()};
  }
  size_t mapped = std::max(bytes, huge_bytes) + kHugePageBytes;
  void* start = ::mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PLEDGER_CHECK(start != MAP_FAILED);
  const std::shared_ptr<void> mapping(start, [mapped](void* all) { ::munmap(all, mapped); });
  std::align(kHugePageBytes, bytes, start, mapped);
  ::madvise(start, huge_bytes, MADV_HUGEPAGE);
  return {mapping, start};
}

}  // namespace pledger
