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
  size_t changes = 0;  // Of the voters.
};

// Puts a cluster through the faults that `seed` draws, and then a calm in which it must recover.
// With `spares`, the voters are changed among the faults.
StormReport run_storm(NodeId voters, uint64_t seed, NodeId spares = 0);

}  // namespace pledger::order::testing
