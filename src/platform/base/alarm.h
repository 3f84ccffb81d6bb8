#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger {

// Runs one task at the earliest of the times asked for, unless it is destroyed first.
class Alarm {
 public:
  Alarm(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  void ring_by(Instant time) {
    if (due_ && *due_ <= time) return;
    due_ = time;
    const auto ring = [this] {
      call_off();
      task_();
    };
    const Duration delay = time - loop_.now();
    if (delay > Duration{}) {
      timer_ = loop_.start_timer(delay, ring);
      return;
    }
    timer_ = std::make_shared<bool>();
    loop_.post([kept = std::weak_ptr(timer_), ring] {
      if (!kept.expired()) ring();
    });
  }
  void ring_soon() { ring_by(Instant{}); }
  // Forgets every time that was asked for.
  void call_off() {
    due_.reset();
    timer_.reset();
  }

 private:
  Loop& loop_;
  Task task_;
  std::optional<Instant> due_;
  Timer timer_;
};

}  // namespace pledger
