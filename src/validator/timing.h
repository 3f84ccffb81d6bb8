#pragma once

#include <algorithm>
#include <optional>

#include "base/loop.h"

namespace pledger::validator {

inline Duration time_to_move(uint64_t bytes, uint64_t bytes_per_s) {
  return Duration(std::chrono::seconds(1)) * bytes / bytes_per_s;
}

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

// A moving average that one stall, such as an election, raises only a little.
class TypicalTime {
 public:
  Duration get() const { return typical_; }
  void add(Duration sample) {
    typical_ += (std::min(sample, 4 * typical_ + std::chrono::milliseconds(20)) - typical_) / 8;
  }

 private:
  Duration typical_{};
};

}  // namespace pledger::validator
