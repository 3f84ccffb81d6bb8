#pragma once

#include "validator/batches/proof_checks.h"

namespace pledger::validator {

// Verifies a batch whose records come a few at a time.
class BatchCheck {
 public:
  BatchCheck(ProofChecks& checks, uint64_t salt) : checks_(checks), batch_{salt} {}

  const Batch& batch() const { return batch_; }
  void add(Records records);
  // No more records follow. `done` gets the places of those with a bad proof, in a later task,
  // and may destroy this.
  void close(Records last, Callback<Places> done);

 private:
  ProofChecks& checks_;
  Batch batch_;
  Places bad_;
  size_t parts_unchecked_ = 0;
  Callback<Places> done_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
