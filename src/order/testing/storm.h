#pragma once

#include <set>
#include <string>

#include "order/types.h"

namespace pledger::order::testing {

struct StormReport {
  std::set<std::string> broken;
  size_t commits = 0;
  size_t reads = 0;
  Term terms = 0;
};

// Puts a cluster through the faults that `seed` draws, and then a calm in which it must recover.
StormReport run_storm(NodeId voters, uint64_t seed);

}  // namespace pledger::order::testing
