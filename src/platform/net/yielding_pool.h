#pragma once

#include <atomic>

#include "net/worker_pool.h"

namespace pledger::net {

// For long work that should give way to the program's other threads, and yet must end in time.
//
// A low priority gives way to other programs too, and a thread cannot raise its own again. So there
// are two sets of threads. Work has the normal priority when it is alone, and for a while after any
// has waited long for a core.
class YieldingPool final : public Workers {
 public:
  YieldingPool(const std::string& thread_name, unsigned threads)
      : low_(thread_name, threads, Priority::low), normal_(thread_name, threads) {}

  void run(Task work) override;
  // As WorkerPool::stop.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<size_t> unfinished_ = 0;
  std::atomic<Clock::time_point> yields_from_ = Clock::time_point::min();
  WorkerPool low_;
  WorkerPool normal_;
};

}  // namespace pledger::net
