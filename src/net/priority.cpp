#include "net/priority.h"

#include <sys/resource.h>
#include <unistd.h>

namespace pledger::net {

// Linux keeps a nice value for each thread.
void lower_this_thread_to(Priority priority) {
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + static_cast<int>(priority));
}

}  // namespace pledger::net
