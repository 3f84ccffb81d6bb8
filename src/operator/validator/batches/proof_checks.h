#pragma once

#include <atomic>
#include <deque>

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

inline constexpr Duration kCostOfProof = 2ms;

// Verifies proofs on all the verifier threads, in the order given.
class ProofChecks {
 public:
  explicit ProofChecks(Context& context) : context_(context) {}

  // Calls `done` on the loop with the records, and the places of those with a bad proof.
  void verify(Records records, Callback<Records, Places> done);

  size_t waiting_records() const { return waiting_since_.size(); }
  // Of the verifiers. A record that only waits for the rest of its job, or for the loop, uses none.
  double share_in_use() const;
  // About how long a new record would wait for a verifier.
  Duration backlog() const;
  // Whether a new record would be verified much sooner on a validator with time to spare.
  bool is_behind() const;
  // Whether it would hardly wait at all.
  bool has_time_to_spare() const;

 private:
  struct Job;

  Context& context_;
  // Any check that ends takes the oldest away, so one stalled thread does not look like a queue.
  std::deque<Instant> waiting_since_;
  std::shared_ptr<std::atomic<size_t>> unverified_ = std::make_shared<std::atomic<size_t>>();
  TypicalTime wait_per_record_;  // In the queue, for each that was ahead.
  Lifetime lifetime_;
};

}  // namespace pledger::validator
