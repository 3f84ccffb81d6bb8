// Which requests the next transaction carries, and which notes it spends.
#pragma once

#include "contracts/pool/wallet/plan/run.h"
#include "contracts/pool/wallet/plan/shape.h"

namespace pledger::pool::plan {

// A job for the requests that can go now, or one that merges notes for those that cannot. Nothing
// if they do best to wait. If both are possible it merges only if it `may_merge_first`, so that the
// two can take turns. The `run`, if any, gets the space and notes that `turns` leave. `basket` is
// empty. The job has no id.
std::optional<Job> choose(const Turns& turns, const Run* run, const Basket& basket,
                          const Supply& supply, bool may_merge_first);

}  // namespace pledger::pool::plan
