#pragma once

#include <list>

#include "validator/batches/batch_check.h"

namespace pledger::validator {

// Verifies and signs the batches of peers. If a part of one is lost, or far too much is waiting,
// it stays silent, and the peer asks another.
class Cosigning {
 public:
  Cosigning(Context& context, ProofChecks& checks)
      : context_(context), checks_(checks), open_(context.id_limit()) {}

  void receive(ValidatorId from, CheckRequest request);

 private:
  bool agrees_to(ValidatorId from, const CheckRequest& request) const;
  void go_on(ValidatorId from, std::unique_ptr<BatchCheck>& check, CheckRequest request);
  void sign(ValidatorId origin, const Batch& batch, Places bad) const;

  Context& context_;
  ProofChecks& checks_;
  std::vector<std::unique_ptr<BatchCheck>> open_;  // By origin, since each has one at most.
  std::list<std::unique_ptr<BatchCheck>> closed_;
};

}  // namespace pledger::validator
