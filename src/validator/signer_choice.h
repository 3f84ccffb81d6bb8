#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Learns which peers sign quickly, and spreads requests evenly over those.
class SignerChoice {
 public:
  explicit SignerChoice(size_t validators) : delays_(validators) {}

  // `candidates` must not be empty.
  ValidatorId choose(std::vector<ValidatorId> candidates, Instant now) const;

  // How much later than this validator's own check the peer's came, or has still not come.
  void observe(ValidatorId peer, Duration lateness, Instant now);

 private:
  struct Delay {
    Duration lateness{};
    Instant observed_at;
  };

  Duration expected(ValidatorId peer, Instant now) const;

  std::vector<Delay> delays_;
};

}  // namespace pledger::validator
