#pragma once

#include "validator/commit/commit_jobs.h"
#include "validator/intake/confirmations.h"
#include "validator/intake/intake.h"
#include "validator/intake/precheck.h"
#include "validator/intake/spreading.h"

namespace pledger::validator {

// One replica's jobs that take clients' calls, and follow each to its answer.
struct IntakeJobs {
  // `confirm` makes a Confirm call of this validator's own.
  IntakeJobs(Context& context, BatchJobs& batches, CommitJobs& commits,
             std::function<bool()> is_ready, Callback<Respond> confirm);

  void progressed(const Progress& progress);
  void tick();

  Precheck precheck;
  Intake intake;
  Spreading spreading;
  Confirmations confirmations;
};

}  // namespace pledger::validator
