// What kind of wallet each party has, and how many cores for its proofs.
#pragma once

#include "bench/measures.h"
#include "bench/workload.h"

namespace pledger::bench {

struct RosterOptions {
  // The most proofs that one exporter, or one bank, has under way at once, with either prover.
  uint32_t wallet_cores = 8;
  uint32_t bank_cores = 32;
  bool cores_by_traffic = false;  // Those are then the least.
  uint32_t hosted = 0;            // The exporters with the fewest requests.
  uint32_t light = 0;             // The next.
  uint32_t asleep = 0;            // The first of those that have any.
};

struct Roster {
  // Each is by member id.
  std::vector<size_t> traffic;
  std::vector<Mode> modes;
  std::vector<uint32_t> cores;
};

Result<Roster> make_roster(const Workload& workload, const RosterOptions& options);

// Requests of each party, by member id.
std::vector<size_t> traffic_of(const Workload& workload);
// Among equals, the later member comes first.
std::vector<MemberId> exporters_quietest_first(const Workload& workload);
// By member id. They are all the exporters but the busiest hundredth.
std::vector<bool> small_firms_of(const Workload& workload);

}  // namespace pledger::bench
