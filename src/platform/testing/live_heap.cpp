#include "testing/live_heap.h"

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
extern "C" size_t
__sanitizer_get_current_allocated_bytes();  // NOLINT(bugprone-reserved-identifier)
#else
#include <mimalloc.h>
#endif

namespace pledger::testing {

size_t live_heap_bytes() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return __sanitizer_get_current_allocated_bytes();
#else
  const auto add = [](const mi_heap_t*, const mi_heap_area_t*, void* block, size_t size,
                      void* sum) {
    if (block != nullptr) *static_cast<size_t*>(sum) += size;
    return true;
  };
  size_t bytes = 0;
  mi_heap_collect(mi_heap_get_default(), /*force=*/false);
  mi_heap_visit_blocks(mi_heap_get_default(), /*visit_all_blocks=*/true, add, &bytes);
  return bytes;
#endif
}

}  // namespace pledger::testing
