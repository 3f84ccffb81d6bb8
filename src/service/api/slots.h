#pragma once

#include <memory>

#include "base/result.h"

namespace pledger::service {

// Bounds how many calls of one costly kind are under way. Taken on one thread, given back on any.
class Slots {
 public:
  using Slot = std::shared_ptr<const void>;  // Given back when its last copy dies.

  explicit Slots(long count) : count_(count) {}

  Result<Slot> take() const {
    if (token_.use_count() <= count_) return token_;
    return fail("busy", "the wallet is busy with other calls of this kind: try again in a moment");
  }

 private:
  long count_;
  Slot token_ = std::make_shared<char>();
};

}  // namespace pledger::service
