#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger {

// Runs one task at the earliest of the times asked for, unless it is destroyed first.
class Alarm {
 public:
  Alarm(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}

  void ring_by(Instant time) {
    if (due_ && *due_ <= time) return;
    due_ = time;
    Task ring = lifetime_.guard([this, time] {
      if (due_ != time) return;
      due_.reset();
      task_();
    });
    const Duration delay = time - loop_.now();
    delay > Duration{} ? loop_.after(delay, std::move(ring)) : loop_.post(std::move(ring));
  }
  void ring_soon() { ring_by(Instant{}); }

 private:
  Loop& loop_;
  Task task_;
  std::optional<Instant> due_;
  Lifetime lifetime_;
};

}  // namespace pledger
