#include "net/priority.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace pledger::net {
namespace {

// The kernel's sched_attr, which glibc declares only from 2.41.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// Since Linux 6.6 a thread finishes its time slice, whatever its nice value, unless the one that
// wakes has a shorter slice. The usual one is at most 3 ms. Before 6.12 this does nothing.
void lengthen_time_slice(uint64_t slice_ms) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.slice_ns = slice_ms * 1'000'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

// Linux keeps a nice value for each thread.
void lower_this_thread_to(Priority priority) {
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + static_cast<int>(priority));
  if (priority != Priority::normal) lengthen_time_slice(priority == Priority::lowest ? 8 : 4);
}

}  // namespace pledger::net
