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

}  // namespace pledger
