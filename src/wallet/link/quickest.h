// The quickest of a wallet's recent waits, which is what distance and disks cost with no queue.
#pragma once

#include <algorithm>
#include <optional>

#include "base/loop.h"

namespace pledger::wallet {

// It forgets, since validators may move further away for good. It keeps the least wait of the
// present period and of the one before, so a queue passes for distance only once no answer at all
// has escaped it for a whole period.
class Quickest {
 public:
  void add(Instant now, Duration wait) {
    if (!present_ || now - present_since_ >= kPeriod) {
      before_ = present_.value_or(wait);
      present_ = wait;
      present_since_ = now;
    }
    present_ = std::min(*present_, wait);
  }

  // Zero until the first wait.
  Duration get() const { return std::min(before_, present_.value_or(before_)); }

 private:
  static constexpr Duration kPeriod = std::chrono::seconds(30);

  Duration before_{};
  std::optional<Duration> present_;
  Instant present_since_;
};

}  // namespace pledger::wallet
