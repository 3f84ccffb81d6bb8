#pragma once

#include <algorithm>

#include "base/loop.h"

namespace pledger::validator {

// The least of some latencies in the last one or two spans, which is what they are with no queue.
class RecentLeast {
 public:
  explicit RecentLeast(Duration span) : span_(span) {}

  void add(Duration latency, Instant now) {
    if (now >= span_end_) {
      span_end_ = now + span_;
      before_ = std::exchange(least_, latency);
    }
    least_ = std::min(least_, latency);
  }

  void forget() { least_ = before_ = Duration::max(); }

  Duration get() const { return std::min(least_, before_); }  // The longest there is, at first.

 private:
  Duration span_;
  Instant span_end_ = Instant::min();
  Duration least_ = Duration::max();
  Duration before_ = Duration::max();
};

}  // namespace pledger::validator
