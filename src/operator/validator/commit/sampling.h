#pragma once

#include "validator/commit/replay.h"
#include "validator/timing.h"

namespace pledger::validator {

// Verifies a secret sample of the proofs that commit, since those who attested them may lie
// together. It has a fixed share of a core, so the sample thins as the ledger's rate rises. Nothing
// waits for it.
class Sampling {
 public:
  Sampling(Context& context, Replay& replay, Callback<const BadProofFound&> on_bad_proof);

  void progressed(Progress& progress);
  void tick();

 private:
  void verify_next();

  Context& context_;
  Replay& replay_;
  Callback<const BadProofFound&> on_bad_proof_;
  const double proofs_per_s_;
  double commits_per_s_ = 0;
  Instant counted_at_;
  std::vector<Sampled> waiting_;
  bool is_verifying_ = false;
  Instant paced_until_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
