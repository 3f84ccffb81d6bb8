#pragma once

#include <algorithm>
#include <optional>

#include "base/alarm.h"
#include "base/loop.h"

namespace pledger::validator {

inline Duration time_to_move(uint64_t bytes, uint64_t bytes_per_s) {
  return Duration(std::chrono::seconds(1)) * bytes / bytes_per_s;
}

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
