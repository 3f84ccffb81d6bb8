#pragma once

#include <set>

#include "validator/context.h"

namespace pledger::validator {

// A validator that has been away may have missed word of a bad proof, and its signature may be the
// one that the liars lack. So after a start, a pause or a partition it pings every voter before it
// signs. One that has halted answers with its finding in place of a Pong.
class AllClear {
 public:
  explicit AllClear(Context& context) : context_(context) { begin(); }

  // All have answered, or have had time to connect and do so.
  bool is_given() const;
  void heard(ValidatorId peer) { unheard_.erase(peer); }
  // One that reaches only its leader is not cut off, and its signature may be needed.
  void tick(bool has_leader);

 private:
  void begin();
  bool has_slept() const;

  Context& context_;
  std::set<ValidatorId> unheard_;
  Instant ticked_at_;
  Instant ping_at_;
  Instant give_up_at_;
};

}  // namespace pledger::validator
