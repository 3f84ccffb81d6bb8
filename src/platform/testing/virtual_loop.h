#pragma once

#include <map>
#include <utility>

#include "base/loop.h"

namespace pledger::testing {

// A loop and its workers on one thread and on virtual time, which moves only when it is run.
class VirtualLoop final : public Loop, public Workers {
 public:
  Instant now() const override { return now_; }
  uint64_t unix_time_ms() const override {
    return kStartUnixMs + (now_.time_since_epoch() + clock_error_) / std::chrono::milliseconds(1);
  }
  void set_clock_error(Duration error) { clock_error_ = error; }  // Of `unix_time_ms` alone.
  void post(Task task) override { after({}, std::move(task)); }
  void after(Duration delay, Task task) override {
    tasks_.emplace(now_ + std::max(delay, Duration{}), std::move(task));
  }
  void run(Task work) override { post(std::move(work)); }
  void clear() { std::exchange(tasks_, {}); }

  // Runs tasks until `done()` holds or `limit` has passed, and returns whether it holds.
  template <class Done>
  bool run_until(Done done, Duration limit) {
    const Instant deadline = now_ + limit;
    while (!done()) {
      if (tasks_.empty() || tasks_.begin()->first > deadline) {
        now_ = deadline;
        return false;
      }
      auto next = tasks_.extract(tasks_.begin());
      now_ = next.key();
      next.mapped()();
    }
    return true;
  }
  void run_for(Duration span) {
    run_until([] { return false; }, span);
  }

 private:
  static constexpr uint64_t kStartUnixMs = 1'800'000'000'000;
  Instant now_;
  Duration clock_error_{};
  std::multimap<Instant, Task> tasks_;  // Equal times keep their order.
};

}  // namespace pledger::testing
