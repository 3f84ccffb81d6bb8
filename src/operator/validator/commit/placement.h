#pragma once

#include <deque>

#include "validator/commit/ordering.h"

namespace pledger::validator {

// On the leader, hands over to a validator that has been better placed in several looks in a row.
// Only those that take calls count, so a region that returns gets the lead once it has caught up.
// Where the lead has lately changed often, it looks for longer.
class Placement {
 public:
  Placement(Context& context, Ordering& ordering) : context_(context), ordering_(ordering) {}

  void tick();

 private:
  void look();
  void looked(order::Term term, const std::vector<ValidatorId>& better);

  Context& context_;
  Ordering& ordering_;
  order::Term term_ = 0;
  std::deque<Instant> terms_lately_;
  std::vector<ValidatorId> better_;  // In each of the last `looks_`.
  unsigned looks_ = 0;
  bool is_looking_ = false;
  Instant look_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
