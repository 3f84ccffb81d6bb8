# NODE-65: a validator with no descriptor to spare aborted at its first wait for a seal

**Found by** the trial of the core.

**How it showed.** With a limit of 256 descriptors and 300 idle connections, one request for the next seal ended a validator with `epoll: Too many open files`. Nothing was lost.

**Cause.** Asio opens a loop's descriptors for its first timer or socket, and throws if it cannot. The feed's loop has neither until somebody waits for a seal.

**Fix.** Every loop opens them as it is made. That costs three descriptors for a loop that never has a timer.

**Test.** `EventLoop.ItsFirstTimerNeedsNoNewDescriptor` fails without the fix.
