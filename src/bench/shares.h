#pragma once

#include "bench/workload.h"

namespace pledger::bench {

// Requests of each party, by member id.
std::vector<size_t> traffic_of(const Workload& workload);

// Splits parties into `count` groups of about equal work, each with its busiest party first.
std::vector<std::vector<MemberId>> split(std::vector<MemberId> parties,
                                         const std::vector<size_t>& traffic, size_t count);

// So many, evenly spread over the members, counting back from the last.
std::vector<MemberId> restarted_parties(const Workload& workload, size_t count);

}  // namespace pledger::bench
