#pragma once

#include <algorithm>

#include "base/loop.h"

namespace pledger::relay {

// A token bucket: so much may be used in each period, and a whole period's worth at once.
class Allowance {
 public:
  Allowance(double amount, Duration period) : amount_(amount), period_(period) {}

  bool has_room(Instant now) const { return used_at(now) + 1 <= amount_; }
  // Use past the allowance is owed, up to one more period's worth.
  void use(Instant now, double amount = 1) {
    used_ = std::min(used_at(now) + amount, 2 * amount_);
    counted_at_ = now;
  }
  void give_back() { used_ = std::max(0.0, used_ - 1); }
  bool is_unused(Instant now) const { return used_at(now) == 0; }

 private:
  double used_at(Instant now) const {
    return std::max(0.0, used_ - amount_ * std::max(now - counted_at_, Duration{}) / period_);
  }

  double amount_;
  Duration period_;
  double used_ = 0;
  Instant counted_at_;
};

}  // namespace pledger::relay
