#pragma once

#include "bench/driver.h"

namespace pledger::bench {

inline constexpr size_t kFilesOfStore = 5;  // The store and its log, twice each, and the mark.
// How many files and connections the wallets of one process may have open.
size_t files_for_wallets();

bool is_served(const cluster::Layout& layout, const std::string& party);

// The parties that driver `options.driver` plays, the busiest first.
Result<std::vector<MemberId>> share_of(const cluster::Layout& layout, const Workload& workload,
                                       const Roster& roster, const PlayOptions& options);

// Splits parties into `count` groups of about equal work, each with its busiest party first.
std::vector<std::vector<MemberId>> split(std::vector<MemberId> parties,
                                         const std::vector<size_t>& traffic, size_t count);

// So many, evenly spread over the members, counting back from the last.
std::vector<MemberId> restarted_parties(const Workload& workload, size_t count);

}  // namespace pledger::bench
