#include "bench/regional_run.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>
#include <regex>

#include "base/parallel.h"
#include "base/temp_dir.h"
#include "bench/local_drivers.h"
#include "bench/meeting.h"
#include "bench/process_faults.h"
#include "bench/shares.h"
#include "group/folder/member_file.h"
#include "regions/networks.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;
using cluster::Kind;
using cluster::Part;
using regions::Networks;

constexpr auto kPatienceForValidators = 10min;
constexpr int kMostElections = 50;
constexpr uint16_t kFirstHostPort = regions::kMeetingPort + 100;

// The drivers of a run, in the order that `share_of` expects.
struct Crew {
  std::vector<RegionId> regions;
  std::vector<uint32_t> lanes;
  uint32_t hosts = 0;
};

Crew crew_for(const cluster::Plan& plan, const Workload& workload, const Roster& roster,
              const Placement& placement, const PlayOptions& options) {
  std::map<RegionId, size_t> hosted;
  std::map<RegionId, size_t> lone;
  std::map<RegionId, size_t> served;
  size_t all_lone = 0;
  for (MemberId party = 0; party < placement.members.size(); ++party) {
    const bool is_hosted = roster.modes[party] == Mode::hosted;
    const bool has_process = std::ranges::count(plan.wallets, workload.name_of(party)) > 0 ||
                             (is_hosted && !plan.hosted.empty());
    auto& kind = has_process ? served : is_hosted ? hosted : lone;
    ++kind[placement.members[party]];
    all_lone += &kind == &lone ? 1 : 0;
  }
  Crew crew{.hosts = uint32_t(hosted.size())};
  const auto add = [&](RegionId region, size_t drivers, size_t lanes) {
    crew.regions.insert(crew.regions.end(), drivers, region);
    crew.lanes.insert(crew.lanes.end(), drivers, lanes);
  };
  for (const auto& [region, wallets] : hosted) add(region, 1, kLanesOfHost);
  const size_t servers =
      plan.relay_hosts.size() +
      (options.direct_feed || plan.relay_hosts.empty() ? plan.validator_hosts.size() : 0);
  for (const auto& [region, wallets] : lone) {
    const size_t drivers = drivers_for(wallets, servers);
    add(region, drivers, 1 + usable_cores() * wallets / all_lone / drivers);
  }
  for (const auto& [region, wallets] : served) add(region, 1, 1);
  return crew;
}

class RegionalRun {
 public:
  RegionalRun(cluster::Cluster& cluster, Networks& networks, const LinkSchedule& schedule,
              const Workload& workload, Regional& regional)
      : cluster_(cluster),
        networks_(networks),
        schedule_(schedule),
        workload_(workload),
        regional_(regional) {}

  // An election at a distance favours central regions, so the links are slowed only after it.
  Result<> start(RegionId first_leader) {
    for (const Part part : validators_) PLEDGER_TRY(cluster_.start(part));
    PLEDGER_TRY(move_lead_to(first_leader));
    // Gradually, or the followers would miss a heartbeat.
    constexpr int kSteps = 20;
    for (int step = 1; step <= kSteps; ++step) {
      networks_.set([&](RegionId from, RegionId to) {
        return regions::Conditions{.delay = schedule_.at(-1, from, to).delay * step / kSteps};
      });
      std::this_thread::sleep_for(50ms);
    }
    return cluster_.start();
  }

  // This process hosts the drivers' meetings, since no fault cuts it off.
  Result<> play(const Meeting& meeting, const PlayObservers& observers) {
    const auto unix_start = meet(meeting, 0);
    PLEDGER_TRY(unix_start);
    const Instant start = std::chrono::floor<Duration>(
        std::chrono::steady_clock::now() + (*unix_start - std::chrono::system_clock::now()));
    spdlog::info("the wallets are ready; the clock starts at Unix time {:.3f}",
                 std::chrono::duration<double>(unix_start->time_since_epoch()).count());
    const std::vector<std::string> metrics_before = read_metrics();
    const std::jthread changing_links(
        [&](const std::stop_token& stop) { change_links(start, stop); });
    std::this_thread::sleep_until(start);
    observers.on_start(start, {});

    PLEDGER_TRY(sleep_until(seconds_after(start, workload_.first_at_s()), meeting));
    networks_.take_count();
    PLEDGER_TRY(
        sleep_until(seconds_after(start, workload_.first_at_s() + workload_.busy_s()), meeting));
    regional_.carried = networks_.take_count();
    const std::vector<std::string> metrics_after = read_metrics();
    for (size_t id = 0; id < validators_.size(); ++id)
      regional_.stages.push_back(stage_times_between(metrics_before[id], metrics_after[id]));
    observers.on_answered();

    for (int left = workload_.has_payments() ? 2 : 1; left > 0; --left) {
      const auto met = meet(meeting, 0);
      PLEDGER_TRY(met);
      std::this_thread::sleep_until(*met);
    }
    observers.on_finished();
    regional_.leaders = leaders_since(absl::FromChrono(*unix_start));
    return {};
  }

 private:
  // After a leader, the turn to campaign goes by id. So pausing it and those after it moves the
  // lead on by up to a minority.
  Result<> move_lead_to(RegionId region) {
    const std::vector<RegionId>& homes = regional_.placement.validators;
    const size_t count = homes.size();
    for (int elections = 0; elections < kMostElections; ++elections) {
      for (const Part part : validators_)
        PLEDGER_TRY(cluster_.await_ready(part, kPatienceForValidators));
      const auto leader = cluster_.leader();
      PLEDGER_TRY(leader);
      if (homes[leader->index] == region) return {};
      std::vector<Part> paused;
      for (size_t id = leader->index;
           paused.size() < std::max<size_t>(1, (count - 1) / 2) && homes[id] != region;
           id = (id + 1) % count)
        cluster_.pause(paused.emplace_back(validators_[id]));
      std::this_thread::sleep_for(1s);
      for (const Part part : paused) cluster_.resume(part);
    }
    return fail("no_leader", fmt::format("no validator in {} took the lead",
                                         regional_.placement.world.name_of(region)));
  }

  void change_links(Instant start, const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    for (const double time_s : schedule_.changes_s()) {
      // Once every request has its answer, the drivers must not wait for a fault's end.
      never.wait_until(lock, stop, seconds_after(start, time_s), [] { return false; });
      networks_.set([&](RegionId from, RegionId to) { return schedule_.at(time_s, from, to); });
      if (!stop.stop_requested()) spdlog::info("the links between regions change, at {} s", time_s);
    }
  }

  static Result<> sleep_until(Instant due, const Meeting& meeting) {
    while (std::chrono::steady_clock::now() + 1s < due) {
      std::this_thread::sleep_for(1s);
      PLEDGER_TRY(meeting.check_others());
    }
    std::this_thread::sleep_until(due);
    return {};
  }

  // By id. It is empty for a validator that is down.
  std::vector<std::string> read_metrics() const {
    const cluster::Layout& layout = cluster_.layout();
    std::vector<std::string> texts(validators_.size());
    for_each_index(texts.size(), texts.size(), [&](size_t id) {
      const auto response = net::fetch(layout.addresses().validators[id], layout.validator_tls(),
                                       {.target = "/metrics"}, 2s);
      if (response) texts[id] = as_text(response->body);
    });
    return texts;
  }

  // The logs have even the shortest term, which asking now and then would miss.
  std::vector<Reign> leaders_since(absl::Time start) const {
    const std::regex announcement(R"((\S+) info validator (\d+) leads term (\d+))");
    std::map<uint64_t, Reign> terms;
    for (const Part part : validators_) {
      std::ifstream log(cluster_.layout().log_of(part));
      for (std::string line; std::getline(log, line);) {
        std::smatch found;
        absl::Time time;
        if (line.find(" leads term ") == std::string::npos ||
            !std::regex_match(line, found, announcement) ||
            !absl::ParseTime(absl::RFC3339_full, found.str(1), &time, nullptr))
          continue;
        const Reign reign{absl::ToDoubleSeconds(time - start), uint32_t(std::stoul(found[2]))};
        Reign& known = terms.try_emplace(std::stoull(found[3]), reign).first->second;
        known.from_s = std::min(known.from_s, reign.from_s);
      }
    }
    std::vector<Reign> reigns;
    for (const auto& [term, reign] : terms) {
      if (reign.from_s <= 0) reigns.clear();
      reigns.push_back({std::max(0.0, reign.from_s), reign.validator});
    }
    return reigns;
  }

  cluster::Cluster& cluster_;
  Networks& networks_;
  const LinkSchedule& schedule_;
  const Workload& workload_;
  Regional& regional_;
  const std::vector<Part> validators_ = cluster_.layout().parts(Kind::validator);
};

Result<RegionId> first_leader_in(const Placement& placement, const std::string& name) {
  if (name.empty()) return placement.validators.front();
  auto region = placement.world.find(name);
  if (region && std::ranges::count(placement.validators, *region) == 0) {
    return fail("bad_option", fmt::format("{} has none of the {} validators, so it cannot lead",
                                          name, placement.validators.size()));
  }
  return region;
}

Result<std::vector<RegionId>> regions_of_host(const regions::World& world,
                                              const std::vector<std::string>& names,
                                              const cluster::Plan& plan) {
  const size_t machines = plan.hosted.empty() ? 0 : plan.is_host_in_group ? group::kMembers : 1;
  if (!names.empty() && names.size() != machines)
    return fail("bad_option", "--host-regions must name one for each of the host's machines");
  if (!names.empty()) return find_regions(world, names);
  std::vector<RegionId> usual{0, RegionId(1 % world.size()), RegionId(world.size() - 1)};
  usual.resize(machines);
  return usual;
}

}  // namespace

Result<Played> run_across_regions(cluster::Plan plan, const Workload& workload,
                                  PlayOptions play_options, const LocalOptions& options,
                                  const RegionalOptions& across, Regional& regional) {
  const Placement& placement = regional.placement;
  const regions::World& world = placement.world;
  const auto first_leader = first_leader_in(placement, across.first_leader);
  const auto schedule = LinkSchedule::make(world, across.faults, workload.last_at_s());
  const auto roster = make_roster(workload, play_options.roster);
  const auto of_host = regions_of_host(world, across.host_regions, plan);
  PLEDGER_TRY(first_leader);
  PLEDGER_TRY(of_host);
  PLEDGER_TRY(schedule);
  PLEDGER_TRY(roster);
  PLEDGER_TRY(regions::leave_the_machines_network());
  const auto networks = Networks::open(world.size(), across.congestion_control);
  PLEDGER_TRY(networks);

  const RegionId of_wallets =
      plan.wallets.empty() ? 0 : placement.members[*Directory(workload).find(plan.wallets.front())];
  const auto region_of = [&](Part part) -> RegionId {
    if (part.kind == Kind::wallet) return of_wallets;
    if (part.kind == Kind::host) return of_host->at(part.index);
    return part.kind == Kind::relay ? part.index % world.size() : placement.validators[part.index];
  };
  const auto address_of = [&](Part part, uint16_t first_port) {
    return net::Address{Networks::host_of(region_of(part)), first_port}.plus(2 * part.index);
  };
  for (uint32_t id = 0; id < plan.validators; ++id)
    plan.validator_hosts.push_back(address_of({Kind::validator, id}, regions::kFirstValidatorPort));
  for (uint32_t id = 0; id < plan.relays; ++id)
    plan.relay_hosts.push_back(address_of({Kind::relay, id}, regions::kFirstRelayPort));
  for (const RegionId region : *of_host) {
    plan.host_machines.push_back(net::Address{Networks::host_of(region), kFirstHostPort}.plus(
        group::kPortsOfHost * plan.host_machines.size()));
  }
  plan.hosts_share_machine = true;
  plan.local_host = Networks::host_of(of_wallets);
  const Crew crew = crew_for(plan, workload, *roster, placement, play_options);
  plan.hosts = crew.hosts;

  const TempDir temporary;
  spdlog::info("founding a ledger of {} members in {} regions", plan.consortium.members.size(),
               world.size());
  auto layout =
      cluster::Layout::create(options.folder.empty() ? temporary.path() : options.folder, plan);
  PLEDGER_TRY(layout);
  const auto office = layout->read_office();
  PLEDGER_TRY(office);
  cluster::Cluster cluster(
      std::move(*layout),
      {.prefix_of = [&](Part part) { return (*networks)->prefix_of(region_of(part)); },
       .delay_provers = options.delay_provers});
  RegionalRun run(cluster, **networks, *schedule, workload, regional);
  PLEDGER_TRY(run.start(*first_leader));
  PLEDGER_TRY(prepare_host(cluster));
  if (play_options.roster.asleep > 0) PLEDGER_TRY(cluster.await_light_feed());
  spdlog::info("{} validators are ready; playing in {} processes", plan.validators,
               crew.regions.size());

  const net::Address meeting_place{(*networks)->own_host(), regions::kMeetingPort};
  play_options.drivers = crew.regions.size();
  play_options.host_drivers = std::max(1U, crew.hosts);
  play_options.meet_at = to_string(meeting_place);
  play_options.is_guest = true;
  play_options.prover_cores = share_of_cores(play_options);
  if (const auto changes_s = schedule->changes_s(); !changes_s.empty())
    play_options.patience_s += std::max(0.0, changes_s.back() - workload.last_at_s());
  std::vector<std::string> names(crew.regions.size());
  std::ranges::transform(crew.regions, names.begin(),
                         [&](RegionId region) { return world.name_of(region); });
  const std::vector<std::string> placing = {
      "--regions", absolute(across.file),
      fmt::format("--driver-regions={}", fmt::join(names, ","))};
  OtherDrivers drivers(cluster, options.workload_file);
  for (uint32_t driver = 0; driver < play_options.drivers; ++driver) {
    play_options.driver = driver;
    play_options.lanes = crew.lanes[driver];
    PLEDGER_TRY(drivers.spawn(play_options, (*networks)->prefix_of(crew.regions[driver]), placing));
    if (driver >= crew.hosts) play_options.cpu_prover_wallets = 0;  // One driver has them all.
  }

  ProcessFaults faults(cluster, plan, options);
  PLEDGER_TRY(
      run.play({.place = meeting_place,
                .authority = *office,
                .drivers = play_options.drivers + 1,
                .patience = Meeting{}.patience + std::chrono::seconds(play_options.patience_s),
                .check_others = [&] { return drivers.check(); }},
               faults.observers()));
  auto played = drivers.gather(workload, play_options.drivers);
  PLEDGER_TRY(played);
  PLEDGER_TRY(faults.add_to(played->measures));
  if (options.whole_history_mib) PLEDGER_TRY(cluster.await_coding());
  return played;
}

}  // namespace pledger::bench
