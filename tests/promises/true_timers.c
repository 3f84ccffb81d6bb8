// Preloaded ahead of libfaketime, which shifts every absolute timer, even on the monotonic clock.
// Asio arms a timer that is already due for that clock's first nanosecond. With the calendar put
// back by more than the machine's uptime, it would not fire, and nor would the loop's later ones.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

int timerfd_settime(int timer, int flags, const struct itimerspec* wanted, struct itimerspec* old) {
  return (int)syscall(SYS_timerfd_settime, timer, flags, wanted, old);
}
