#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Verifies proofs on all the verifier threads, for this validator and for its peers.
class ProofChecks {
 public:
  explicit ProofChecks(Context& context) : context_(context) {}

  // Calls `done` on the loop with the records, and the places of those with a bad proof.
  void verify(Records records, Callback<Records, Places> done);

  // Verifies and signs a peer's batch. With too much waiting it stays silent, and the peer asks
  // another.
  void serve(ValidatorId from, const CheckRequest& request);

 private:
  struct Job;

  Context& context_;
  size_t waiting_records_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
