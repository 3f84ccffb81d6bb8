// Views of a driver's pools of threads.
#pragma once

#include <atomic>
#include <ctime>
#include <deque>
#include <mutex>

#include "base/loop.h"

namespace pledger::bench {

// Counts the CPU time of the work that passes through it.
class MeteredWorkers final : public Workers {
 public:
  explicit MeteredWorkers(Workers& pool) : pool_(pool) {}

  void run(Task work) override {
    pool_.run([this, work = std::move(work)]() mutable {
      const uint64_t before_ns = thread_ns();
      work();
      used_ns_ += thread_ns() - before_ns;
    });
  }
  uint64_t used_ms() const { return used_ns_ / 1'000'000; }

 private:
  static uint64_t thread_ns() {
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec * uint64_t{1'000'000'000} + used.tv_nsec;
  }

  Workers& pool_;
  std::atomic<uint64_t> used_ns_ = 0;
};

// Uses one of the pool's threads at a time.
class OneWorker final : public Workers {
 public:
  explicit OneWorker(Workers& pool) : pool_(pool) {}

  void run(Task work) override {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(work));
    if (queue_.size() == 1) run_first();
  }

 private:
  void run_first() {
    pool_.run([this, work = std::move(queue_.front())]() mutable {
      work();
      const std::scoped_lock lock(mutex_);
      queue_.pop_front();
      if (!queue_.empty()) run_first();
    });
  }

  Workers& pool_;
  std::mutex mutex_;
  std::deque<Task> queue_;  // The first is under way.
};

}  // namespace pledger::bench
