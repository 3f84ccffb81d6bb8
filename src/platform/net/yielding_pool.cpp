#include "net/yielding_pool.h"

#include "base/clocks.h"

namespace pledger::net {
namespace {

// Waits for a core. Work of low priority may wait some seconds for the program's own threads.
constexpr std::chrono::milliseconds kLongWaitAtLowPriority{5000};
constexpr std::chrono::milliseconds kLongWaitAtNormalPriority{750};
constexpr std::chrono::minutes kTimeWithoutYielding{1};

}  // namespace

void YieldingPool::run(Task work) {
  const bool yields = unfinished_++ > 0 && Clock::now() >= yields_from_.load();
  (yields ? low_ : normal_).run([this, yields, work = std::move(work)]() mutable {
    const auto time_off_the_core = [] {
      return Clock::now() - read_clock(CLOCK_THREAD_CPUTIME_ID);
    };
    const auto before = time_off_the_core();
    work();
    if (time_off_the_core() - before >
        (yields ? kLongWaitAtLowPriority : kLongWaitAtNormalPriority))
      yields_from_ = Clock::now() + kTimeWithoutYielding;
    --unfinished_;
  });
}

void YieldingPool::stop() {
  low_.stop();
  normal_.stop();
}

}  // namespace pledger::net
