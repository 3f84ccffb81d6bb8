#pragma once

#include "store/run.h"

namespace pledger::store {

// `lanes` says how much of each run's filter is in memory. It lowers them until they fit the
// budget, where that adds the fewest reads of the disk.
void fit_filters(size_t budget_bytes, std::span<const RunLabel> runs, std::span<size_t> lanes);

}  // namespace pledger::store
