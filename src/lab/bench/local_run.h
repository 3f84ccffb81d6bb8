#pragma once

#include "bench/driver.h"
#include "cluster/cluster.h"

namespace pledger::bench {

struct LocalOptions {
  std::filesystem::path workload_file;  // For the drivers, if one process cannot hold all wallets.
  std::filesystem::path folder;         // Kept. If empty, a temporary one is used.
  std::optional<double> kill_leader_at_s;
  std::optional<double> pause_leader_at_s;
  // These two strike the leader of the plan's first group.
  std::optional<double> kill_wallet_at_s;
  std::optional<double> pause_wallet_at_s;
  // These two strike the host's leader. A host on one machine is started again at once. A group's
  // machine comes back before the next strike, which waits until the group is whole.
  std::vector<double> kill_host_at_s;
  std::vector<double> pause_host_at_s;
  uint32_t delay_provers = 0;  // As in cluster::RunOptions.
  std::optional<double> kill_relay_at_s;
  uint32_t killed_relays = 1;                 // Those that feed the most wallets.
  std::optional<uint64_t> whole_history_mib;  // If set, the run ends only once the rest is coded.
};

// Logs how long a host's other machines took to fetch their stores.
Result<> await_host(const cluster::Cluster& cluster);

// The same, and then moves the lead to the first machine.
Result<> prepare_host(cluster::Cluster& cluster);

// Lays out and starts a cluster on this machine, plays the workload, and stops the cluster.
Result<Played> run_locally(const cluster::Plan& plan, const Workload& workload,
                           const PlayOptions& play_options, const LocalOptions& options);

}  // namespace pledger::bench
