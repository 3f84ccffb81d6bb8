#include "bench/local_run.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/parallel.h"
#include "base/temp_dir.h"
#include "bench/cpu_meter.h"
#include "bench/local_drivers.h"

namespace pledger::bench {
namespace {

using cluster::Cluster;
using cluster::Kind;
using cluster::Part;

// The faults of a run, and the meters of its relays and validators.
class Faults {
 public:
  Faults(Cluster& cluster, const cluster::Plan& plan, const LocalOptions& options)
      : cluster_(cluster), plan_(plan), options_(options) {}

  PlayObservers observers() {
    return {.on_start = std::bind_front(&Faults::on_start, this),
            .on_answered = [this] { used_ = read_meters(); },
            .on_finished =
                [this] {
                  for (const auto& fault : faults_) fault.wait();
                }};
  }

  Result<> add_to(Measures& measures) {
    for (auto& fault : faults_) PLEDGER_TRY(fault.get());
    measures.relays = used_.at(Kind::relay);
    measures.validators = used_.at(Kind::validator);
    return {};
  }

 private:
  using Fault = void (Cluster::*)(Part);
  using Find = std::function<Result<std::vector<Part>>()>;

  void on_start(Instant start, const PlayObservers::FeedSources& feed_sources) {
    for (const Kind kind : {Kind::relay, Kind::validator}) {
      std::vector<int> ids;
      for (const Part part : cluster_.layout().parts(kind)) {
        if (const auto id = cluster_.pid_of(part)) ids.push_back(*id);
      }
      meters_.emplace(kind, ids);
    }

    const auto schedule = [&](std::optional<double> at_s, const Find& find, Fault fault) {
      if (!at_s) return;
      const auto due = start + std::chrono::ceil<Duration>(std::chrono::duration<double>(*at_s));
      faults_.push_back(std::async(std::launch::async, &Faults::strike, this, find, fault, due));
    };
    const auto alone = [](Part part) { return std::vector{part}; };
    const auto validator = [=, this] { return cluster_.leader().map(alone); };
    const auto wallet = [=, this] { return cluster_.wallet_leader(plan_.groups.at(0)).map(alone); };
    const auto relay = [this, feed_sources] { return busiest_relays(feed_sources()); };
    schedule(options_.kill_leader_at_s, validator, &Cluster::kill);
    schedule(options_.pause_leader_at_s, validator, &Cluster::pause);
    schedule(options_.kill_wallet_at_s, wallet, &Cluster::kill);
    schedule(options_.pause_wallet_at_s, wallet, &Cluster::pause);
    schedule(options_.kill_relay_at_s, relay, &Cluster::kill);
  }

  std::vector<Part> busiest_relays(const std::vector<uint32_t>& sources) const {
    std::vector<Part> relays = cluster_.layout().parts(Kind::relay);
    std::ranges::stable_sort(relays, std::greater{},
                             [&](Part relay) { return std::ranges::count(sources, relay.index); });
    relays.resize(options_.killed_relays);
    return relays;
  }

  Result<> strike(const Find& find, Fault fault, Instant due) {
    // Finding the victim takes a moment, which must not make the fault late.
    std::this_thread::sleep_until(due - std::chrono::milliseconds(500));
    const auto victims = find();
    PLEDGER_TRY(victims);
    std::this_thread::sleep_until(due);
    read_meters();
    for_each_index(victims->size(), victims->size(), [&](size_t index) {
      const Part victim = (*victims)[index];
      (cluster_.*fault)(victim);
      spdlog::info("{}, {}, is down", victim.kind == Kind::relay ? "a busy relay" : "the leader",
                   cluster_.layout().name_of(victim));
    });
    return {};
  }

  std::map<Kind, CpuUse> read_meters() {
    const std::scoped_lock lock(meter_mutex_);
    std::map<Kind, CpuUse> used;
    for (auto& [kind, meter] : meters_) used[kind] = meter.read();
    return used;
  }

  Cluster& cluster_;
  const cluster::Plan& plan_;
  const LocalOptions& options_;
  std::mutex meter_mutex_;
  std::map<Kind, CpuMeter> meters_;
  std::map<Kind, CpuUse> used_;
  std::vector<std::future<Result<>>> faults_;
};

}  // namespace

Result<Played> run_locally(const cluster::Plan& plan, const Workload& workload,
                           const PlayOptions& play_options, const LocalOptions& options) {
  const TempDir temporary;
  spdlog::info("founding a ledger of {} members", plan.consortium.members.size());
  auto layout =
      cluster::Layout::create(options.folder.empty() ? temporary.path() : options.folder, plan);
  PLEDGER_TRY(layout);
  Cluster cluster(std::move(*layout));
  PLEDGER_TRY(cluster.start());
  if (play_options.roster.asleep > 0) PLEDGER_TRY(cluster.await_light_feed());
  spdlog::info("{} validators are ready", cluster.layout().charter().validators.size());

  Faults faults(cluster, plan, options);
  auto played = play_in_enough_processes(cluster, workload, options.workload_file, play_options,
                                         faults.observers());
  PLEDGER_TRY(played);
  PLEDGER_TRY(faults.add_to(played->measures));
  if (options.whole_history_mib) PLEDGER_TRY(cluster.await_coding());
  return played;
}

}  // namespace pledger::bench
