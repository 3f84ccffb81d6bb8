#pragma once

#include <atomic>
#include <memory>

#include "base/result.h"

namespace pledger::service {

// Bounds how many calls of one costly kind are under way. Copies share the bound. Thread-safe.
class Slots {
 public:
  using Slot = std::shared_ptr<const void>;  // Given back when its last copy dies.

  explicit Slots(long count) : count_(count) {}

  Result<Slot> take(long count = 1) const {
    Slot slot(taken_.get(), [taken = taken_, count](const void*) { *taken -= count; });
    if (taken_->fetch_add(count) + count <= count_ || count == 0) return slot;
    return fail("busy", "the wallet is busy with other calls of this kind: try again in a moment");
  }
  bool is_unused() const { return *taken_ == 0; }

 private:
  long count_;
  std::shared_ptr<std::atomic<long>> taken_ = std::make_shared<std::atomic<long>>();
};

}  // namespace pledger::service
