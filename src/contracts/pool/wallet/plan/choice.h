// Which of the judge's offers the next transaction takes, and which notes it spends.
#pragma once

#include "contracts/pool/wallet/plan/purse.h"
#include "contracts/pool/wallet/plan/shape.h"

namespace pledger::pool::plan {

struct Choice {
  Run run;
  std::optional<Job> job;       // With no id. None if the requests do best to wait.
  std::vector<Rank> stuck{};    // The requests that lacked only notes.
  Sums::Cents cash_lacked = 0;  // By the first of them, if the job is none or a merge of cash.
};

struct Scope {
  const Capacity& capacity;
  const judging::Docket& docket;
  absl::FunctionRef<bool(const Run::Offer&)> includes;
  size_t cores = 0;
  // If requests could go, and others need a merge. So the two can take turns.
  bool may_merge_first = false;
  bool replaces_jobs = false;  // Their requests are offered too, though they are off the docket.
};

// A job for the requests that can go now, or one that merges notes for those that cannot. Single
// requests get space and notes before rows. `run` is empty.
Choice choose(const Run& run, const Scope& scope, Supply supply);

}  // namespace pledger::pool::plan
