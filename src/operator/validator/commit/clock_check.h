#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Compares this validator's clock with the time that a majority of the validators have reached,
// and logs when it is wrong. A wrong clock dates no seal, but it uses up one of the failures that
// the cluster can bear. It also tells the Calendar what the others' clocks say.
class ClockCheck {
 public:
  explicit ClockCheck(Context& context) : context_(context) {}

  // `majority_time_ms` is 0 while it is not known.
  void tick(uint64_t majority_time_ms, uint64_t sealed_time_ms);

  // How far ahead this clock is, or behind if negative. It is 0 while the difference is so small
  // or so brief that late messages could explain it.
  int64_t error_ms() const { return error_ms_; }

 private:
  Context& context_;
  size_t ticks_apart_ = 0;
  int64_t error_ms_ = 0;
};

}  // namespace pledger::validator
