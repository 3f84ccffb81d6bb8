#include "bench/local_run.h"

#include <spdlog/spdlog.h>

#include "base/temp_dir.h"
#include "bench/local_drivers.h"
#include "bench/process_faults.h"

namespace pledger::bench {

Result<> await_host(const cluster::Cluster& cluster) {
  if (cluster.layout().addresses().hosts.size() <= 1) return {};
  const auto began = std::chrono::steady_clock::now();
  PLEDGER_TRY(cluster.await_hosts_margin());
  spdlog::info("the host's machines had every store after {:.1f} s",
               std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  return {};
}

Result<> prepare_host(cluster::Cluster& cluster) {
  constexpr int kMostElections = 10;
  if (cluster.layout().addresses().hosts.size() <= 1) return {};
  for (int elections = 0; elections < kMostElections; ++elections) {
    PLEDGER_TRY(await_host(cluster));
    const auto leader = cluster.host_leader();
    PLEDGER_TRY(leader);
    if (leader->index == 0) return cluster.start();
    cluster.pause(*leader);
    std::this_thread::sleep_for(std::chrono::seconds(3));
    cluster.resume(*leader);
  }
  return fail("no_leader", "the host's first machine did not take the lead");
}

Result<Played> run_locally(const cluster::Plan& plan, const Workload& workload,
                           const PlayOptions& play_options, const LocalOptions& options) {
  const TempDir temporary;
  spdlog::info("founding a ledger of {} members", plan.consortium.members.size());
  auto layout =
      cluster::Layout::create(options.folder.empty() ? temporary.path() : options.folder, plan);
  PLEDGER_TRY(layout);
  cluster::Cluster cluster(std::move(*layout), {.delay_provers = options.delay_provers});
  PLEDGER_TRY(cluster.start());
  PLEDGER_TRY(await_host(cluster));
  if (play_options.roster.asleep > 0) PLEDGER_TRY(cluster.await_light_feed());
  spdlog::info("{} validators are ready", cluster.layout().charter().validators.size());

  ProcessFaults faults(cluster, plan, options);
  auto played = play_in_enough_processes(cluster, workload, options.workload_file, play_options,
                                         faults.observers());
  PLEDGER_TRY(played);
  PLEDGER_TRY(faults.add_to(played->measures));
  if (options.whole_history_mib) PLEDGER_TRY(cluster.await_coding());
  return played;
}

}  // namespace pledger::bench
