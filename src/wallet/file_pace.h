// How many of a file's transactions may await a verdict at once.
#pragma once

#include <algorithm>

#include "base/loop.h"

namespace pledger::wallet {

// Thousands at once would make everyone else queue at the verifiers. So the limit grows while
// verdicts are about as quick as they have ever been, and shrinks once they slow down.
class FilePace {
 public:
  size_t limit() const { return limit_; }

  void on_verdict(Duration wait) {
    quickest_ = std::min(quickest_, wait);
    const bool is_queueing = wait > quickest_ + std::max(quickest_ / 2, kFairQueue);
    limit_ = is_queueing ? std::max(limit_ - 1, kLeast) : std::min(limit_ + 1, kMost);
  }

 private:
  static constexpr Duration kFairQueue = std::chrono::milliseconds(40);
  static constexpr size_t kLeast = 32;
  static constexpr size_t kMost = 512;

  size_t limit_ = 2 * kLeast;
  Duration quickest_ = Duration::max();
};

}  // namespace pledger::wallet
