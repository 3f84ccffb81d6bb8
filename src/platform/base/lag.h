#pragma once

#include <algorithm>

#include "base/loop.h"

namespace pledger {

// Works out Loop::lag from how late a loop's timers run.
class Lag {
 public:
  void on_timer(Instant now, Duration late) {
    worst_ = with_overdue(now, late);
    as_of_ = now;
  }

  // `overdue` is how long the oldest timer that has yet to run has been due. A stall is forgotten
  // after twice its length, so it is remembered for the next turn of a loop that stays slow.
  Duration with_overdue(Instant now, Duration overdue) const {
    return std::clamp(std::max(overdue, worst_ - (now - as_of_) / 2), Duration{}, kMost);
  }

 private:
  // So a process that was stopped for minutes is not patient for minutes afterwards.
  static constexpr Duration kMost = std::chrono::seconds(1);

  Duration worst_{};
  Instant as_of_;
};

}  // namespace pledger
