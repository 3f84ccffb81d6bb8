#include "base/allocator.h"

#include <atomic>

#include "base/cores.h"

#ifdef PLEDGER_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <thread>
#endif

namespace pledger {
namespace {

std::atomic<bool> has_warm_memory = false;

}  // namespace

void return_freed_memory_at_once() {
#ifdef PLEDGER_MIMALLOC
  mi_option_set(mi_option_decommit_delay, 0);
#endif
}

void keep_memory_warm([[maybe_unused]] size_t bytes) {
#ifdef PLEDGER_MIMALLOC
  mi_option_set(mi_option_decommit_delay, 10'000);
  mi_option_enable(mi_option_large_os_pages);

  constexpr size_t kBlockBytes = 64 << 20;  // The allocator's blocks divide this.
  const size_t installed = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const size_t usable = std::min<size_t>(installed, memory_limit_bytes().value_or(installed));
  bytes = std::min(bytes, usable / 8) / kBlockBytes * kBlockBytes;
  if (bytes == 0) return;
  size_t mapped = bytes + kBlockBytes;
  void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return;
  std::align(kBlockBytes, bytes, start, mapped);
  madvise(start, bytes, MADV_HUGEPAGE);
  mi_manage_os_memory(start, bytes, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true,
                      /*numa_node=*/-1);
  has_warm_memory = true;
  // In small steps, since each holds up the other threads' changes of mappings.
  std::thread([first = static_cast<char*>(start), bytes] {
    constexpr size_t kStepBytes = 2 << 20;
    for (size_t at = 0; at < bytes; at += kStepBytes)
      madvise(first + at, kStepBytes, MADV_POPULATE_WRITE);
  }).detach();
#endif
}

bool is_heap_warm() { return has_warm_memory; }

}  // namespace pledger
