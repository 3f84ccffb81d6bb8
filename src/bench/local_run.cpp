#include "bench/local_run.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/temp_dir.h"
#include "bench/cpu_meter.h"
#include "bench/local_drivers.h"

namespace pledger::bench {
namespace {

using cluster::Cluster;
using cluster::Kind;
using cluster::Part;

// The faults of a run, and the meter of its relays.
class Faults {
 public:
  Faults(Cluster& cluster, const cluster::Plan& plan, const LocalOptions& options)
      : cluster_(cluster), plan_(plan), options_(options) {}

  PlayObservers observers() {
    return {.on_start = std::bind_front(&Faults::on_start, this),
            .on_answered = [this] { relays_ = read_meter(); },
            .on_finished =
                [this] {
                  for (const auto& fault : faults_) fault.wait();
                }};
  }

  Result<> add_to(Measures& measures) {
    for (auto& fault : faults_) PLEDGER_TRY(fault.get());
    measures.relays = relays_;
    return {};
  }

 private:
  using Fault = void (Cluster::*)(Part);
  using Find = std::function<Result<Part>()>;

  void on_start(Instant start, const PlayObservers::FeedSources& feed_sources) {
    std::vector<int> relays;
    for (const Part relay : cluster_.layout().parts(Kind::relay)) {
      if (const auto id = cluster_.pid_of(relay)) relays.push_back(*id);
    }
    meter_.emplace(relays);

    const auto schedule = [&](std::optional<double> at_s, const Find& find, Fault fault) {
      if (!at_s) return;
      const auto due = start + std::chrono::ceil<Duration>(std::chrono::duration<double>(*at_s));
      faults_.push_back(std::async(std::launch::async, &Faults::strike, this, find, fault, due));
    };
    const auto validator = [this] { return cluster_.leader(); };
    const auto wallet = [this] { return cluster_.wallet_leader(plan_.groups.at(0)); };
    const auto relay = [this, feed_sources] { return busiest_relay(feed_sources()); };
    schedule(options_.kill_leader_at_s, validator, &Cluster::kill);
    schedule(options_.pause_leader_at_s, validator, &Cluster::pause);
    schedule(options_.kill_wallet_at_s, wallet, &Cluster::kill);
    schedule(options_.pause_wallet_at_s, wallet, &Cluster::pause);
    schedule(options_.kill_relay_at_s, relay, &Cluster::kill);
  }

  Part busiest_relay(const std::vector<uint32_t>& sources) const {
    return std::ranges::max(cluster_.layout().parts(Kind::relay), {},
                            [&](Part relay) { return std::ranges::count(sources, relay.index); });
  }

  Result<> strike(const Find& find, Fault fault, Instant due) {
    // Finding the victim takes a moment, which must not make the fault late.
    std::this_thread::sleep_until(due - std::chrono::milliseconds(500));
    const auto victim = find();
    PLEDGER_TRY(victim);
    std::this_thread::sleep_until(due);
    read_meter();
    (cluster_.*fault)(*victim);
    spdlog::info("{}, {}, is down",
                 victim->kind == Kind::relay ? "the busiest relay" : "the leader",
                 cluster_.layout().name_of(*victim));
    return {};
  }

  CpuUse read_meter() {
    const std::scoped_lock lock(meter_mutex_);
    return meter_->read();
  }

  Cluster& cluster_;
  const cluster::Plan& plan_;
  const LocalOptions& options_;
  std::mutex meter_mutex_;
  std::optional<CpuMeter> meter_;
  CpuUse relays_;
  std::vector<std::future<Result<>>> faults_;
};

}  // namespace

Result<Played> run_locally(const cluster::Plan& plan, const Workload& workload,
                           const PlayOptions& play_options, const LocalOptions& options) {
  const TempDir temporary;
  auto layout =
      cluster::Layout::create(options.folder.empty() ? temporary.path() : options.folder, plan);
  PLEDGER_TRY(layout);
  Cluster cluster(std::move(*layout));
  PLEDGER_TRY(cluster.start());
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
