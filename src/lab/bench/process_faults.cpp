#include "bench/process_faults.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"

namespace pledger::bench {

using cluster::Cluster;
using cluster::Kind;
using cluster::Part;

PlayObservers ProcessFaults::observers() {
  return {.on_start = std::bind_front(&ProcessFaults::on_start, this),
          .on_answered = [this] { used_ = read_meters(); },
          .on_finished =
              [this] {
                for (const auto& fault : faults_) fault.wait();
              }};
}

Result<> ProcessFaults::add_to(Measures& measures) {
  for (auto& fault : faults_) PLEDGER_TRY(fault.get());
  measures.host_strikes_ms = host_strikes_ms_;
  measures.relays = measures.validators = CpuUse{};
  for (const auto& [part, use] : used_)
    (part.kind == Kind::relay ? measures.relays : measures.validators)->add(use);
  return {};
}

void ProcessFaults::on_start(Instant start, const PlayObservers::FeedSources& feed_sources) {
  for (const Part part : cluster_.layout().parts()) {
    const auto id = cluster_.pid_of(part);
    if (id && part.kind != Kind::wallet && part.kind != Kind::host)
      meters_.emplace(part, std::vector{*id});
  }

  const auto schedule = [&](std::optional<double> at_s, const Find& find, Fault fault) {
    if (!at_s) return;
    faults_.push_back(std::async(std::launch::async, &ProcessFaults::strike, this, find, fault,
                                 seconds_after(start, *at_s)));
  };
  const auto alone = [](Part part) { return std::vector{part}; };
  const auto validator = [=, this] { return cluster_.leader().map(alone); };
  const auto wallet = [=, this] { return cluster_.wallet_leader(plan_.groups.at(0)).map(alone); };
  const auto relay = [this, feed_sources] { return busiest_relays(feed_sources); };
  schedule(options_.kill_leader_at_s, validator, &Cluster::kill);
  schedule(options_.pause_leader_at_s, validator, &Cluster::pause);
  schedule(options_.kill_wallet_at_s, wallet, &Cluster::kill);
  schedule(options_.pause_wallet_at_s, wallet, &Cluster::pause);
  faults_.push_back(std::async(std::launch::async, &ProcessFaults::strike_host, this, start));
  schedule(options_.kill_relay_at_s, relay, &Cluster::kill);
}

std::vector<Part> ProcessFaults::busiest_relays(const PlayObservers::FeedSources& feed_sources) {
  std::map<Part, uint64_t> load;
  if (feed_sources) {
    for (const uint32_t source : feed_sources()) ++load[{Kind::relay, source}];
  } else {
    for (const auto& [part, use] : read_meters()) load[part] = use.cpu_ms;
  }
  std::vector<Part> relays = cluster_.layout().parts(Kind::relay);
  std::ranges::stable_sort(relays, std::greater{}, [&](Part relay) { return load[relay]; });
  relays.resize(options_.killed_relays);
  return relays;
}

Result<> ProcessFaults::strike(const Find& find, Fault fault, Instant due) {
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

Result<> ProcessFaults::strike_host(Instant start) {
  constexpr std::chrono::seconds kAbsence{10};
  std::map<double, Fault> strikes;
  for (const double at_s : options_.kill_host_at_s) strikes[at_s] = &Cluster::kill;
  for (const double at_s : options_.pause_host_at_s) strikes[at_s] = &Cluster::pause;
  for (const auto& [at_s, fault] : strikes) {
    std::vector<Part> struck;
    const auto find = [&] {
      return cluster_.host_leader().map([&](Part leader) { return struck = {leader}; });
    };
    const Instant due = std::max(
        seconds_after(start, at_s),
        seconds_after(std::chrono::floor<Duration>(std::chrono::steady_clock::now()), 0.5));
    PLEDGER_TRY(strike(find, fault, due));
    host_strikes_ms_.push_back((due - start) / std::chrono::milliseconds(1));
    if (plan_.is_host_in_group) {
      if (at_s == strikes.rbegin()->first) break;
      std::this_thread::sleep_for(kAbsence);
      cluster_.resume(struck.front());
    }
    PLEDGER_TRY(cluster_.start(struck.front()));
    PLEDGER_TRY(await_host(cluster_));
  }
  return {};
}

std::map<Part, CpuUse> ProcessFaults::read_meters() {
  const std::scoped_lock lock(meter_mutex_);
  std::map<Part, CpuUse> used;
  for (auto& [part, meter] : meters_) used[part] = meter.read();
  return used;
}

}  // namespace pledger::bench
