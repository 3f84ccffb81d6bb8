#include "contracts/pool/wallet/judge/limits.h"

#include "base/slicer.h"
#include "contracts/pool/rules/batch.h"

namespace pledger::pool::judging {

const Limits kLimits{.waiting_singles = kMaxRequestsPerTx,
                     .jobs_passing_a_file = 16,
                     .look_ahead = 1024,
                     .least_look_ahead = kMaxRequestsPerTx,
                     .cursor_steps = 2048,
                     .rows_entered = Slicer::kRows};

}  // namespace pledger::pool::judging
