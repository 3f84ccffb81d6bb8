#include "bench/local_run.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/temp_dir.h"
#include "cluster/cluster.h"

namespace pledger::bench {
namespace {

using Fault = void (cluster::Cluster::*)(cluster::Part);

using FindLeader = std::function<Result<cluster::Part>()>;

Result<> strike_leader(cluster::Cluster& cluster, const FindLeader& find_leader, Fault fault,
                       Instant start, double at_s) {
  // Finding the leader takes a moment, which must not make the fault late.
  const auto due = start + std::chrono::duration<double>(at_s);
  std::this_thread::sleep_until(due - std::chrono::milliseconds(500));
  const auto leader = find_leader();
  PLEDGER_TRY(leader);
  std::this_thread::sleep_until(due);
  (cluster.*fault)(*leader);
  spdlog::info("the leader, {}, is down", cluster.layout().name_of(*leader));
  return {};
}

}  // namespace

Result<Played> run_locally(const cluster::Plan& plan, const Workload& workload,
                           const PlayOptions& play_options, const LocalOptions& options) {
  const TempDir temporary;
  auto layout =
      cluster::Layout::create(options.folder.empty() ? temporary.path() : options.folder, plan);
  PLEDGER_TRY(layout);
  cluster::Cluster cluster(std::move(*layout));
  PLEDGER_TRY(cluster.start());
  spdlog::info("{} validators are ready", cluster.layout().charter().validators.size());

  std::vector<std::future<Result<>>> faults;
  auto played = play(cluster.layout(), workload, play_options, [&](Instant start) {
    const auto schedule = [&](std::optional<double> at_s, const FindLeader& find, Fault fault) {
      if (!at_s) return;
      faults.push_back(std::async(std::launch::async, strike_leader, std::ref(cluster), find, fault,
                                  start, *at_s));
    };
    const auto validator = [&cluster] { return cluster.leader(); };
    const auto wallet = [&cluster, &plan] { return cluster.wallet_leader(plan.groups.at(0)); };
    schedule(options.kill_leader_at_s, validator, &cluster::Cluster::kill);
    schedule(options.pause_leader_at_s, validator, &cluster::Cluster::pause);
    schedule(options.kill_wallet_at_s, wallet, &cluster::Cluster::kill);
    schedule(options.pause_wallet_at_s, wallet, &cluster::Cluster::pause);
  });
  for (auto& fault : faults) PLEDGER_TRY(fault.get());
  if (played && options.whole_history_mib) PLEDGER_TRY(cluster.await_coding());
  return played;
}

}  // namespace pledger::bench
