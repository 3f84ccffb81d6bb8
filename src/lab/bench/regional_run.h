#pragma once

#include "bench/link_faults.h"
#include "bench/local_run.h"
#include "bench/regional_report.h"

namespace pledger::bench {

struct RegionalOptions {
  std::filesystem::path file;
  std::string first_leader;                  // By default the first region that has a validator.
  std::string congestion_control = "cubic";  // Debian's default.
  // Of a real host's machines. By default the first region, the second and the last.
  std::vector<std::string> host_regions;
  LinkFaults faults;
};

// As `run_locally`, with each region's validators, relays and drivers in a network namespace. It
// adds what it saw to `regional`, and leaves this process cut off from the machine's network.
Result<Played> run_across_regions(cluster::Plan plan, const Workload& workload,
                                  PlayOptions play_options, const LocalOptions& options,
                                  const RegionalOptions& across, Regional& regional);

}  // namespace pledger::bench
