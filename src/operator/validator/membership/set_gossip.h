#pragma once

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// Compares versions of the set with one member after another, and passes on missing updates. So a
// validator that was down during a change, or has lost its disk, knows its peers before it has the
// ledger. It is silent on a ledger whose validators have never changed.
class SetGossip {
 public:
  explicit SetGossip(Context& context);

  void receive(ValidatorId from, const SetNews& news);

 private:
  void tell_next();

  Context& context_;
  ValidatorId last_told_;
  Alarm alarm_;
};

}  // namespace pledger::validator
