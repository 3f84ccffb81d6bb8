#pragma once

#include "bench/driver.h"
#include "cluster/cluster.h"
#include "process/process.h"

namespace pledger::bench {

// A host has as many threads as on the machine that it is meant for.
inline constexpr uint32_t kLanesOfHost = 8;

// How many drivers it takes to keep the files and connections of so many lone wallets open.
size_t drivers_for(size_t wallets, size_t servers);
// The `prover_cores` of each of the drivers.
uint32_t share_of_cores(const PlayOptions& options);

// Drivers that are processes of their own. Their logs and results go in the cluster's folder.
class OtherDrivers {
 public:
  OtherDrivers(const cluster::Cluster& cluster, std::filesystem::path workload_file)
      : cluster_(cluster), workload_file_(std::move(workload_file)) {}

  // `prefix` and `more` go before and after its command.
  Result<> spawn(const PlayOptions& options, std::vector<std::string> prefix = {},
                 std::span<const std::string> more = {});
  // Fails if one has ended without results.
  Result<> check() const;
  std::filesystem::path results_of(uint32_t driver) const { return file_of(driver, "jsonl"); }
  // Waits until they have ended, and joins the results of all the run's drivers.
  Result<Played> gather(const Workload& workload, uint32_t drivers) const;

 private:
  std::filesystem::path file_of(uint32_t driver, const char* kind) const;

  const cluster::Cluster& cluster_;
  const std::filesystem::path workload_file_;
  std::map<uint32_t, process::Process> processes_;
};

// Plays the whole workload on this machine. Every wallet keeps files and connections open, so if
// one process may not open enough, it starts more drivers. A host is a driver of its own. This
// process is the first of the others, and `observers` hear only of its share.
Result<Played> play_in_enough_processes(const cluster::Cluster& cluster, const Workload& workload,
                                        const std::filesystem::path& workload_file,
                                        PlayOptions options, PlayObservers observers);

}  // namespace pledger::bench
