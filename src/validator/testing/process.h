#pragma once

#include <deque>

#include "base/loop.h"

namespace pledger::validator::testing {

// The threads of one run of one program, on another loop's time. Its tasks wait while it is
// paused, and die with it.
class Process final : public Loop, public Workers {
 public:
  explicit Process(Loop& world) : world_(world) {}

  Instant now() const override { return world_.now(); }
  uint64_t unix_time_ms() const override { return world_.unix_time_ms(); }
  void post(Task task) override { after({}, std::move(task)); }
  void run(Task work) override { after({}, std::move(work)); }
  void after(Duration delay, Task task) override {
    world_.after(delay, lifetime_.guard([this, task = std::move(task)]() mutable {
      paused_ ? held_.push_back(std::move(task)) : task();
    }));
  }

  void pause() { paused_ = true; }
  void resume() {
    paused_ = false;
    for (Task& task : std::exchange(held_, {})) post(std::move(task));
  }

 private:
  Loop& world_;
  bool paused_ = false;
  std::deque<Task> held_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator::testing
