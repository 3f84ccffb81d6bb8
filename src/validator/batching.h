#pragma once

#include <deque>

#include "validator/pace.h"
#include "validator/submission.h"

namespace pledger::validator {

// Cuts the records that were taken into batches. A record that follows a quiet spell leaves at
// once; under load, batches are spaced by how long the last ones took to commit.
class Batching {
 public:
  using Cut = Callback<Batch, std::vector<SubmissionKey>>;

  Batching(Context& context, Cut on_cut);

  void add(Submission submission);
  void batch_settled_after(Duration latency) { pace_.finished_after(latency); }

 private:
  struct Queued {
    Submission submission;
    Instant since;
  };

  void cut();
  void schedule();

  Context& context_;
  Cut on_cut_;
  std::deque<Queued> queue_;
  Pace pace_;
  Alarm alarm_;
};

}  // namespace pledger::validator
