// Tells an outage that only a recovery act can end from one that passes, or is this validator's
// own.
#pragma once

#include "validator/status.h"

namespace pledger::validator {

class Outage {
 public:
  // Call it about once a second. It logs each new cause.
  void look(const Status& status, Instant now);
  // Once it has lasted for longer than a restart takes.
  const std::optional<std::string>& cause() const { return cause_; }

 private:
  ledger::SealNumber certified_ = 0;
  order::Index committed_ = 0;
  std::optional<Instant> since_;
  std::optional<std::string> cause_;
};

}  // namespace pledger::validator
