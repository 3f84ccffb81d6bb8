#pragma once

#include "bench/driver.h"
#include "cluster/cluster.h"

namespace pledger::bench {

// Plays the whole workload on this machine. Every wallet keeps files and connections open, so if
// one process may not open enough, it starts more drivers. A host is a driver of its own. This
// process is the first of the others, and `observers` hear only of its share.
Result<Played> play_in_enough_processes(const cluster::Cluster& cluster, const Workload& workload,
                                        const std::filesystem::path& workload_file,
                                        PlayOptions options, PlayObservers observers);

}  // namespace pledger::bench
