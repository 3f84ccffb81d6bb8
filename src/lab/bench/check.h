#pragma once

#include "bench/results.h"

namespace pledger::bench {

// Says what is wrong with the answers; nothing if all are right. A request takes effect at some
// moment between its entry and its answer, and an answer is wrong only if no such moment fits it.
std::vector<std::string> check(const Workload& workload, const Results& results);

}  // namespace pledger::bench
