#pragma once

#include "bench/phases.h"
#include "bench/stage_times.h"
#include "regions/link.h"

namespace pledger::bench {

struct Reign {
  double from_s = 0;
  uint32_t validator = 0;
};

// What is known of a run across regions, besides what its drivers saw.
struct Regional {
  Placement placement;
  std::vector<StageTimes> stages;  // By validator, or empty.
  // These two are known only for a run on one machine.
  std::optional<regions::Carried> carried;  // While requests came.
  std::vector<Reign> leaders;
};

// Prints each region's waits beside its floor, also for each `step_s` seconds if that is not 0,
// and then where the time went.
void print_regions(const Workload& workload, const Results& results, const Measures& measures,
                   const Regional& regional, double step_s);

}  // namespace pledger::bench
