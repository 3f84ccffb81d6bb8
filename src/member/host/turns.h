#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/loop.h"

namespace pledger::host {

// Shares a few places in short turns, in the order of asking. A turn ends by itself, so a holder
// that stalls keeps nobody waiting. Thread-safe.
class Turns {
 public:
  Turns(size_t places, Duration length) : length_(length), free_at_(places) {}

  // Its start and its end.
  std::pair<Instant, Instant> book(Instant now) {
    const std::scoped_lock lock(mutex_);
    Instant& free_at = *std::ranges::min_element(free_at_);
    const Instant start = std::max(free_at, now);
    free_at = start + length_;
    return {start, free_at};
  }

 private:
  const Duration length_;
  std::mutex mutex_;
  std::vector<Instant> free_at_;
};

}  // namespace pledger::host
