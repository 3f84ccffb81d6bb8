#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "bench/local_drivers.h"
#include "bench/regional_run.h"
#include "bench/report.h"
#include "bench/subscribers.h"
#include "cli/lab/bench_generate.h"
#include "cli/lab/verbs.h"
#include "cli/options.h"
#include "cli/verbs.h"
#include "host/config.h"

namespace pledger::cli {
namespace {

using std::filesystem::path;

struct Options {
  path workload;
  path results;
  std::vector<path> all_results;
  cluster::Plan plan;
  std::string prover = "cpu";
  bench::PlayOptions play;
  bench::LocalOptions local;
  bench::RegionalOptions across;
  std::optional<bench::Regional> regional;  // If a file of regions is given.
  std::vector<std::string> driver_regions;
  std::vector<path> metrics;
  path phases;
  std::optional<uint32_t> relays;
  bool serves_busiest = false;
  bool is_group = false;
  bool has_real_host = false;
  double step_s = 0;
  uint32_t dormant = 0;
  uint32_t members = 0;
  uint32_t subscribers = 1;
  uint32_t seconds = 60;
};

Result<> place(Options& options, const bench::Workload& workload) {
  options.plan.relays = options.relays.value_or(options.plan.relays);
  if (options.across.file.empty()) return {};
  const auto world = regions::read_world(options.across.file);
  PLEDGER_TRY(world);
  const auto members = bench::place_members(*world, workload);
  const auto drivers = bench::find_regions(*world, options.driver_regions);
  PLEDGER_TRY(members);
  PLEDGER_TRY(drivers);
  options.regional = bench::Regional{
      .placement = {*world, world->place_validators(options.plan.validators), *members}};
  options.play.regions_of_members = *members;
  options.play.regions_of_drivers = *drivers;
  if (uint32_t& relays = options.plan.relays; relays > 0)
    relays = options.relays ? std::max<size_t>(relays, world->size()) : relays * world->size();
  return {};
}

Result<> report(const Options& options, const bench::Workload& workload,
                const bench::Played& played) {
  if (!options.phases.empty()) {
    PLEDGER_TRY(bench::write_traces(options.phases,
                                    traces_of(workload, played.results, played.measures), workload,
                                    options.regional->placement));
  }
  return bench::report(workload, played.results, played.measures, options.step_s, options.regional);
}

Result<> plan_real_host(Options& options, const bench::Workload& workload,
                        const bench::Roster& roster) {
  cluster::Plan& plan = options.plan;
  const bool is_struck =
      options.local.kill_host_at_s.size() + options.local.pause_host_at_s.size() > 0;
  plan.is_host_in_group |= is_struck && !options.has_real_host;
  if (!options.has_real_host && !plan.is_host_in_group) return {};
  if (!options.local.pause_host_at_s.empty() && !plan.is_host_in_group)
    return fail("bad_option", "--pause-host-at needs --host-group, or nobody would answer again");
  for (notes::MemberId party = 0; party < roster.modes.size(); ++party) {
    if (roster.modes[party] != bench::Mode::hosted) continue;
    plan.hosted.push_back(workload.name_of(party));
    if (options.prover == "delay") options.local.delay_provers += roster.cores[party];
    if (std::ranges::count(plan.wallets, plan.hosted.back()) > 0)
      return fail("bad_option", "the busiest party cannot both be hosted and have its own wallet");
  }
  if (plan.hosted.empty()) return fail("bad_option", "say with --hosted how many the host has");
  plan.host_threads = bench::kLanesOfHost;
  return {};
}

Result<bench::Workload> prepare(Options& options) {
  if (const auto mib = options.local.whole_history_mib) {
    const size_t hosts = options.plan.validator_hosts.size();
    if (!ledger::is_coded_among(hosts > 0 ? hosts : options.plan.validators)) {
      return fail("bad_option",
                  fmt::format("--whole-history-mib needs at least {} validators, since "
                              "fewer keep all history whole",
                              ledger::kFewestHolders));
    }
    options.play.history.whole_mib = *mib;
  }
  const bench::RosterOptions& wanted = options.play.roster;
  if (options.play.restarted_wallets > 0 && wanted.hosted + wanted.asleep > 0)
    return fail("bad_option", "--restart-wallets does not go with --hosted or --asleep");
  if (wanted.asleep > 0) {
    if (options.play.history.owned)
      return fail("bad_option", "--asleep does not go with --owned-history");
    options.play.history.format = std::max(options.plan.format, ledger::Format::v3);
  }
  auto workload = bench::read_workload(options.workload);
  PLEDGER_TRY(workload);
  const auto roster = bench::make_roster(*workload, wanted);
  PLEDGER_TRY(roster);
  PLEDGER_TRY(place(options, *workload));
  options.plan.consortium.members = workload->opening.members;
  options.plan.consortium.limits = workload->opening.limits;
  for (uint32_t index = 0; index < options.dormant; ++index) {
    options.plan.consortium.members.push_back(
        {fmt::format("dormant-member-{}", index), notes::Role::exporter});
  }
  options.is_group |= options.local.kill_wallet_at_s || options.local.pause_wallet_at_s;
  if (const auto& traffic = roster->traffic;
      (options.serves_busiest || options.is_group) && !traffic.empty()) {
    const size_t busiest = std::ranges::max_element(traffic) - traffic.begin();
    options.plan.wallets = {workload->name_of(busiest)};
    options.plan.provers = roster->cores[busiest];
  }
  if (wanted.hosted > 0) options.plan.hosts = options.play.host_drivers;
  PLEDGER_TRY(plan_real_host(options, *workload, *roster));
  if (options.is_group) {
    if (options.plan.wallets.empty())
      return fail("bad_option", "the workload has no busiest party");
    options.plan.groups = options.plan.wallets;
  }
  options.plan.history = options.play.history;
  // A relay's default limit on calls suits wallets of up to about this many cores.
  constexpr uint32_t kMostUsualCores = 150;
  options.plan.has_fast_senders |=
      !options.play.share_transactions ||
      std::ranges::any_of(roster->cores, [](uint32_t cores) { return cores > kMostUsualCores; });
  options.play.delay_prover = options.prover == "delay";
  return workload;
}

Result<> run_all(Options& options) {
  if (options.workload.empty() || options.results.empty()) {
    return fail("bad_option", "give --workload and --results; see pledger bench --help");
  }
  const auto workload = prepare(options);
  PLEDGER_TRY(workload);
  if (options.local.kill_relay_at_s &&
      (options.plan.relays <= options.local.killed_relays || options.play.direct_feed)) {
    return fail("bad_option", "--kill-relay-at needs a relay to spare, and no --direct-feed");
  }
  options.local.workload_file = options.workload;
  const auto played =
      options.regional ? bench::run_across_regions(options.plan, *workload, options.play,
                                                   options.local, options.across, *options.regional)
                       : bench::run_locally(options.plan, *workload, options.play, options.local);
  PLEDGER_TRY(played);
  PLEDGER_TRY(bench::write_results(options.results, *workload, played->results));
  return report(options, *workload, *played);
}

Result<> lay_out(Options& options) {
  PLEDGER_TRY(prepare(options));
  PLEDGER_TRY(cluster::Layout::create(options.local.folder, options.plan));
  return {};
}

Result<> play(Options& options) {
  const auto workload = prepare(options);
  PLEDGER_TRY(workload);
  const auto layout = cluster::Layout::open(options.local.folder);
  PLEDGER_TRY(layout);
  const auto played = bench::play(*layout, *workload, options.play);
  PLEDGER_TRY(played);
  return bench::write_played(options.results, *workload, *played);
}

Result<> check(Options& options) {
  const auto workload = prepare(options);
  PLEDGER_TRY(workload);
  const auto played = bench::read_played(options.all_results, *workload);
  PLEDGER_TRY(played);
  if (!options.metrics.empty() && options.metrics.size() != 2 * size_t{options.plan.validators})
    return fail("bad_option", "--metrics needs two files for each of the --validators");
  for (size_t index = 0; index < options.metrics.size(); index += 2) {
    const auto before = read_text_file(options.metrics[index]);
    const auto after = read_text_file(options.metrics[index + 1]);
    PLEDGER_TRY(before);
    PLEDGER_TRY(after);
    options.regional->stages.push_back(bench::stage_times_between(*before, *after));
  }
  return report(options, *workload, *played);
}

Result<> print_places(Options& options) {
  const auto world = regions::read_world(options.across.file);
  PLEDGER_TRY(world);
  nlohmann::json places = {{"validators", world->place_validators(options.plan.validators)},
                           {"members", world->place_members(options.members)}};
  for (regions::RegionId from = 0; from < world->size(); ++from) {
    places["regions"].push_back(world->name_of(from));
    for (const Duration trip : world->round_trips[from])
      places["round_trip_ms"][from].push_back(trip.count() / 1e3);
  }
  fmt::print("{}\n", places.dump());
  return {};
}

Result<> subscribe(Options& options) {
  const auto layout = cluster::Layout::open(options.local.folder);
  PLEDGER_TRY(layout);
  const auto lags_s = bench::measure_feed_lag(*layout, options.subscribers, options.seconds,
                                              options.play.direct_feed);
  PLEDGER_TRY(lags_s);
  fmt::print("seal to subscriber    {}\n", bench::describe_spread(*lags_s, 1, "s"));
  return {};
}

void add_play_options(CLI::App& verb, Options& options) {
  verb.add_option("--results", options.results, "Where to write the answers, as JSON Lines");
  verb.add_option("--prover", options.prover, "cpu burns 1 s a proof; delay waits it out")
      ->check(CLI::IsMember({"cpu", "delay"}));
  verb.add_option("--cpu-prover-wallets", options.play.cpu_prover_wallets,
                  "With --prover delay, wallets that still use the real prover");
  verb.add_option("--prover-cores", options.play.prover_cores,
                  "Of this machine, for all real proofs together; default all");
  verb.add_option("--wallet-cores", options.play.roster.wallet_cores,
                  "The most proofs that one exporter has under way at once; default 8")
      ->check(CLI::PositiveNumber);
  verb.add_option("--bank-cores", options.play.roster.bank_cores,
                  "The same for one bank; default 32")
      ->check(CLI::PositiveNumber);
  verb.add_flag("--cores-by-traffic", options.play.roster.cores_by_traffic,
                "A party gets twice the cores that its mean rate needs, if that is more");
  verb.add_option("--hosted", options.play.roster.hosted,
                  "So many exporters, those with the fewest requests, share a host");
  verb.add_option("--light", options.play.roster.light,
                  "Of the others, so many with the fewest requests have light wallets");
  verb.add_option("--asleep", options.play.roster.asleep,
                  "So many of those missed --history-notes, and start at their first request");
  verb.add_option("--wallet-mbit", options.play.wallet_mbit,
                  "Each exporter's own wallet receives at most this many megabits a second")
      ->check(CLI::NonNegativeNumber);
  verb.add_flag("!--no-sharing", options.play.share_transactions,
                "One transaction for each request, to measure the ledger's rate");
  verb.add_flag("--direct-feed", options.play.direct_feed, "Read the feed from validators");
  verb.add_option("--history-notes", options.play.history.notes, "Notes that age the ledger");
  verb.add_flag("--owned-history", options.play.history.owned,
                "Those notes are unspent in the parties' wallets");
  verb.add_option("--history-spread", options.play.history.spread,
                  "Of owned notes' values, 0 to 3; default 1.5");
  verb.add_option("--restart-wallets", options.play.restarted_wallets,
                  "So many wallets crash and start again, and one of them restores from its seed");
  verb.add_option("--restart-at", options.play.restart_at_s, "The second at which they do");
  verb.add_option("--patience", options.play.patience_s, "Seconds with no answer to give up after");
}

CLI::Option* add_regions(CLI::App& verb, Options& options) {
  return verb.add_option("--regions", options.across.file,
                         "A file of regions and their round trips, such as bench/regions.json");
}

void add_report_options(CLI::App& verb, Options& options) {
  verb.add_option("--step", options.step_s, "Also report each span of this many seconds");
  CLI::Option* regions = add_regions(verb, options);
  verb.add_option("--phases", options.phases, "Where to write each request's phases, as CSV")
      ->needs(regions);
}

void add_distance_options(CLI::App& verb, bench::RegionalOptions& across) {
  const auto add = [&](const char* name, auto& value, const char* help, const char* needs) {
    return verb.add_option(name, value, help)->needs(needs);
  };
  const auto add_time = [&](const char* name, auto& value, const char* help, const char* needs) {
    return add(name, value, help, needs)->check(CLI::Range(0., 1e6));
  };
  bench::LinkFaults& faults = across.faults;
  add("--first-leader", across.first_leader, "Its region; default the first", "--regions");
  add("--host-regions", across.host_regions,
      "Of a real host's machines, with commas; default the first, the second and the last",
      "--regions")
      ->delimiter(',');
  add("--congestion-control", across.congestion_control, "TCP's, between regions; default cubic",
      "--regions")
      ->check(CLI::IsMember({"cubic", "bbr", "reno"}));

  CLI::Option* lost =
      add("--lose-region", faults.lost,
          "It is cut off silently. Several, with commas, still reach one another", "--regions")
          ->delimiter(',');
  lost->needs(add_time("--lose-at", faults.lose_at_s, "Seconds from the start", "--lose-region"));
  add_time("--return-at", faults.return_at_s, "Default 5 s after the last request",
           "--lose-region");
  verb.add_flag("--wallets-reach-both", faults.spares_wallets,
                "Wallets still reach the relays on both sides")
      ->needs(lost);

  CLI::Option* degraded = add("--degrade-region", faults.degraded,
                              "Its links become slow and lose packets", "--regions");
  add("--degrade-to", faults.degraded_to, "Only its links to these regions, with commas",
      "--degrade-region")
      ->delimiter(',');
  degraded->needs(
      add_time("--degrade-at", faults.degrade_at_s, "Seconds from the start", "--degrade-region"));
  add_time("--mend-at", faults.mend_at_s, "Default 5 s after the last request", "--degrade-region");
  add("--slowdown", faults.slowdown, "Their round trips take so many times as long; default 2",
      "--degrade-region")
      ->check(CLI::Range(1., 100.));
  add("--loss-percent", faults.loss_percent, "Of their packets, each way; default 0.5",
      "--degrade-region")
      ->check(CLI::Range(0., 100.));
}

void add_validators(CLI::App& verb, Options& options) {
  verb.add_option("--validators", options.plan.validators, "How many; default 5")
      ->check(CLI::Range(1, 200));
}

void add_plan_options(CLI::App& verb, Options& options) {
  add_validators(verb, options);
  verb.add_option("--whole-history-mib", options.local.whole_history_mib,
                  "History that each validator keeps whole. The run ends once the rest is coded")
      ->check(CLI::NonNegativeNumber);
  verb.add_option("--relays", options.relays,
                  "How many; default 2. Each region gets at least one, and by default two")
      ->check(CLI::Range(0, 500));
  verb.add_option("--relay-mbit", options.plan.relay_mbit,
                  "Each relay sends at most this many megabits of feed a second");
  verb.add_flag("--real-wallet", options.serves_busiest,
                "The busiest party is a pledger wallet process, called over HTTPS");
  verb.add_flag("--wallet-group", options.is_group, "The same, as a group of three processes");
  verb.add_flag("--real-host", options.has_real_host,
                "Those of --hosted share one pledger host process, called over HTTPS");
  verb.add_option("--hosted-store-kib", options.plan.hosted_store_kib,
                  "Age each of that host's stores with so much ballast")
      ->check(CLI::Range(0, 100'000));
  verb.add_flag("--copied-stores", options.plan.hands_out_stores,
                "A host's group starts with all its stores, and need not fetch them");
  verb.add_flag("--host-group", options.plan.is_host_in_group,
                "The same, as a group of three processes");
  verb.add_flag("--fast-senders", options.plan.has_fast_senders,
                "Raise the relays' limit on calls");
  verb.add_option("--dormant", options.dormant, "More members, which have no wallet and no notes")
      ->check(CLI::Range(0, 1'000'000));
  verb.add_option("--opening-notes", options.plan.consortium.pieces,
                  "How many notes a member's room is cut into, and likewise its debt; default 8")
      ->check(CLI::Range(1, 1000));
  verb.add_option("--verifiers", options.plan.verifiers, "Of each proof; 0 means every validator");
  verb.add_option("--format", options.plan.format,
                  "Of the ledger: give an earlier one to rehearse the switch");
}

}  // namespace

void add_bench_verb(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* verb = app.add_subcommand(kBench.name, kBench.help);
  verb->require_subcommand(0, 1);
  verb->add_option("--workload", options->workload, "The members and requests, as JSON Lines");
  verb->add_option("--dir", options->local.folder, "Keeps the run's data and logs here");
  verb->add_option("--kill-leader-at", options->local.kill_leader_at_s, "Seconds from the start");
  verb->add_option("--pause-leader-at", options->local.pause_leader_at_s, "Seconds from the start");
  verb->add_option("--kill-relay-at", options->local.kill_relay_at_s,
                   "The relay that has the most wallets is killed at this second");
  verb->add_option("--killed-relays", options->local.killed_relays, "So many are; default 1")
      ->check(CLI::PositiveNumber);
  verb->add_option("--kill-wallet-at", options->local.kill_wallet_at_s,
                   "The busiest party runs as a group, whose leader is killed at this second");
  verb->add_option("--pause-wallet-at", options->local.pause_wallet_at_s, "The same, with a pause");
  verb->add_option(
          "--kill-host-at", options->local.kill_host_at_s,
          "The host runs as a group, whose leader is killed at each of these seconds. With only "
          "--real-host, that is killed and started again")
      ->delimiter(',');
  verb->add_option("--pause-host-at", options->local.pause_host_at_s, "The same, with a pause")
      ->delimiter(',');
  add_report_options(*verb, *options);
  add_distance_options(*verb, options->across);
  add_plan_options(*verb, *options);
  add_play_options(*verb, *options);
  on_run(*verb, [verb, options] {
    return verb->get_subcommands().empty() ? run_all(*options) : Result<>();
  });
  add_bench_generate(*verb);

  const auto add_step = [&](const char* name, const char* help, Result<> (*run)(Options&)) {
    CLI::App* step = verb->add_subcommand(name, help);
    on_run(*step, [options, run] { return run(*options); });
    if (run != subscribe) step->add_option("--workload", options->workload)->required();
    if (run != check) step->add_option("--dir", options->local.folder, "The layout")->required();
    return step;
  };
  CLI::App* step = add_step("lay-out", "Make the folders of a cluster on other machines", lay_out);
  add_plan_options(*step, *options);
  step->add_option("--host-drivers", options->plan.hosts, "How many drivers will be hosts");
  add_addresses(*step, "--validator-hosts", options->plan.validator_hosts,
                "The first of each one's two ports");
  add_addresses(*step, "--relay-hosts", options->plan.relay_hosts,
                "The first of each one's two ports");

  step = add_step("play", "Play one driver's share on a running cluster", play);
  add_play_options(*step, *options);
  step->get_option("--results")->required();
  step->add_option("--drivers", options->play.drivers, "How many share the workload");
  step->add_option("--driver", options->play.driver, "Which this is, from 0");
  step->add_option("--bank-drivers", options->play.bank_drivers, "How many play only banks");
  step->add_option("--host-drivers", options->play.host_drivers,
                   "How many are hosts, and share those of --hosted; default 1")
      ->check(CLI::PositiveNumber);
  step->add_option("--lanes", options->play.lanes,
                   "Threads for wallets; default one for each core");
  step->add_option("--shared-feed", options->play.shared_feed,
                   "HOST:PORT of a relay on this machine, which feeds all this driver's wallets");
  step->add_option("--meet-at", options->play.meet_at, "HOST:PORT of driver 0; all start together");
  step->add_flag("--guest", options->play.is_guest)->group("");
  CLI::Option* regions = add_regions(*step, *options);
  regions->needs(
      step->add_option("--driver-regions", options->driver_regions,
                       "Each driver's region, with commas. It plays only parties of that")
          ->delimiter(',')
          ->needs(regions));
  step->add_option("--start-at", options->play.start_at_unix_s,
                   "Start no sooner than this Unix time, to line up with faults");
  step->add_option("--notice", options->play.notice_s, "Log the start this many seconds ahead");

  step = add_step("check", "Join the drivers' results, report them and check them", check);
  step->add_option("--results", options->all_results, "Each driver's file")->required();
  add_report_options(*step, *options);
  add_validators(*step, *options);
  step->add_option("--metrics", options->metrics,
                   "For each validator in turn, its /metrics at the start and at the end")
      ->needs("--regions");

  add_configured(*verb, "host", "Run a host whose proofs wait out their second",
                 [options](const path& file) {
                   return config::load<host::Config>(file).and_then([&](host::Config config) {
                     config.delay_provers = options->local.delay_provers;
                     return run_host(config);
                   });
                 })
      .add_option("--delay-provers", options->local.delay_provers, "So many at once")
      ->required();

  step = verb->add_subcommand("place", "Print the region of each validator and member, as JSON");
  on_run(*step, [options] { return print_places(*options); });
  add_regions(*step, *options)->required();
  add_validators(*step, *options);
  step->add_option("--members", options->members, "How many")->check(CLI::Range(0, 1'000'000));

  step = add_step("subscribe", "Time the feed for many separate readers", subscribe);
  step->add_option("--subscribers", options->subscribers, "How many")->check(CLI::PositiveNumber);
  step->add_option("--seconds", options->seconds, "For how long, once all have started");
  step->add_flag("--direct-feed", options->play.direct_feed, "Read the feed from validators");
}

}  // namespace pledger::cli
