// With these, a history of a few requests floods its lanes and takes many slices.
#include "contracts/pool/wallet/judge/limits.h"

namespace pledger::pool::judging {

const Limits kLimits{.waiting_singles = 2,
                     .jobs_passing_a_file = 2,
                     .look_ahead = 6,
                     .least_look_ahead = 3,
                     .cursor_steps = 2,
                     .rows_entered = 3};

}  // namespace pledger::pool::judging
