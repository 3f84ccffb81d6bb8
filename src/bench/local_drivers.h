#pragma once

#include "bench/driver.h"
#include "cluster/cluster.h"

namespace pledger::bench {

// Plays the whole workload on this machine. Every wallet keeps files and connections open, so if
// one process may not open enough, it starts more drivers. This process is the first, and
// `observers` hear only of its share.
Result<Played> play_in_enough_processes(const cluster::Cluster& cluster, const Workload& workload,
                                        const std::filesystem::path& workload_file,
                                        PlayOptions options, const PlayObservers& observers);

}  // namespace pledger::bench
