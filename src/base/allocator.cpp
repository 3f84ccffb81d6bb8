#include "base/allocator.h"

#ifdef PLEDGER_MIMALLOC
#include <mimalloc.h>
#endif

namespace pledger {

void return_freed_memory_at_once() {
#ifdef PLEDGER_MIMALLOC
  mi_option_set(mi_option_decommit_delay, 0);
#endif
}

void keep_freed_memory_a_while() {
#ifdef PLEDGER_MIMALLOC
  mi_option_set(mi_option_decommit_delay, 10'000);
  mi_option_enable(mi_option_large_os_pages);
#endif
}

}  // namespace pledger
