#include "cli/lab/bench_generate.h"

#include "bench/generate.h"
#include "cli/lab/verbs.h"

namespace pledger::cli {
namespace {

struct GenerateOptions {
  std::filesystem::path workload;
  std::filesystem::path opening_from;
  std::filesystem::path regions;
  std::string home;
  bench::Traffic traffic;
};

Result<> generate(GenerateOptions& options) {
  if (!options.regions.empty()) {
    const auto world = regions::read_world(options.regions);
    PLEDGER_TRY(world);
    options.traffic.world = *world;
    if (!options.home.empty()) {
      PLEDGER_TRY(world->find(options.home).map([&](auto home) { options.traffic.home = home; }));
    }
  }
  bench::Workload workload = bench::generate(options.traffic);
  if (!options.opening_from.empty()) {
    const auto other = bench::read_workload(options.opening_from);
    PLEDGER_TRY(other);
    if (other->opening.members.size() != workload.opening.members.size()) {
      return fail("bad_option", "--opening-from names a workload with other members");
    }
    workload.opening = other->opening;
  }
  return bench::write_workload(options.workload, workload);
}

void add_events(CLI::App& verb, bench::Events& events) {
  verb.add_option("--files", events.files, "Idle exporters that enter many rows at once");
  verb.add_option("--bank-files", events.bank_files, "Idle banks that enter many grants at once");
  verb.add_option("--file-rows", events.file_rows);
  verb.add_flag("!--only-draws", events.file_repays, "No repayments in exporters' files");
  verb.add_option("--races", events.races, "Parties whose clerks race for a limit, or fill it");
  verb.add_option("--wholes", events.wholes, "Parties that draw all, after 500 draws or grants");
  verb.add_option("--swings", events.swings, "Parties whose clerks draw and repay at a limit");
  verb.add_option("--bursts", events.bursts, "Dormant parties that enter 300 requests at once");
  verb.add_option("--paybacks", events.paybacks, "Parties that repay with cash just paid back");
  verb.add_option("--fresh-draws", events.fresh_draws, "Parties that draw a grant just made");
  verb.add_option("--echoes", events.echoes, "Parties whose clerks repeat one ref 30 times");
  verb.add_option("--programs", events.programs, "Parties with four programs that never rest");
  verb.add_option("--rollovers", events.rollovers,
                  "Parties whose program repays its oldest draws to make room");
  verb.add_option("--program-rate", events.program_rate, "Requests a second of each such party")
      ->check(CLI::PositiveNumber);
}

}  // namespace

void add_bench_generate(CLI::App& bench_verb) {
  auto options = std::make_shared<GenerateOptions>();
  bench::Traffic& traffic = options->traffic;
  CLI::App* verb = bench_verb.add_subcommand("generate", "Write a workload of uneven traffic");
  verb->option_defaults()->always_capture_default();
  verb->add_option("--workload", options->workload, "The file to write")->required();
  verb->add_option("--opening-from", options->opening_from,
                   "Keep this workload's opening state, so that one genesis serves both");
  verb->add_option("--seed", traffic.seed);
  verb->add_option("--banks", traffic.banks)->check(CLI::PositiveNumber);
  verb->add_option("--exporters", traffic.exporters)->check(CLI::PositiveNumber);
  verb->add_option("--clerks", traffic.clerks);
  verb->add_option("--rate", traffic.rate, "Requests a second")->check(CLI::PositiveNumber);
  verb->add_option("--seconds", traffic.seconds);
  verb->add_option("--idle", traffic.idle_s, "Seconds before the first request")
      ->check(CLI::NonNegativeNumber);
  verb->add_option("--zipf", traffic.zipf, "The k-th exporter's share falls like 1/k^zipf");
  verb->add_option("--amount-spread", traffic.amount_spread, "The sigma of log-normal amounts");
  verb->add_option("--headroom", traffic.headroom, "Balances over need; 1.2 is tight");
  verb->add_option("--near-limit", traffic.near_limit_share,
                   "Share of exporters that stay within a tenth of their limits")
      ->check(CLI::Range(0., 1.));
  verb->add_option("--grants", traffic.grant_share, "Share of lines")->check(CLI::Range(0., 1.));
  verb->add_option("--payments", traffic.payment_share, "Share of lines")
      ->check(CLI::Range(0., 1.));
  verb->add_option("--refusals", traffic.refusal_share, "Share of lines")
      ->check(CLI::Range(0., 1.));
  verb->add_option("--repeats", traffic.repeat_share, "Share of lines")->check(CLI::Range(0., 1.));
  verb->add_option("--pulse", traffic.pulse_s, "Each span of this many seconds comes in one")
      ->check(CLI::Range(1., 3600.));
  verb->add_option("--shift", traffic.shift_s, "Seconds after which other exporters are busy")
      ->check(CLI::NonNegativeNumber);
  CLI::Option* regions =
      verb->add_option("--regions", options->regions, "Gives each member a region of this file");
  verb->add_option("--home", options->home, "Puts all members in this region")->needs(regions);
  CLI::Option* peak = verb->add_option("--peak", traffic.peak_s,
                                       "Seconds after which the peak moves to the next region")
                          ->check(CLI::Range(0.001, 1e6))
                          ->needs(regions);
  verb->add_option("--peak-share", traffic.peak_share,
                   "Of all requests, from the region at its peak")
      ->check(CLI::Range(0., 1.))
      ->needs(peak);
  verb->add_option("--ref-length", traffic.ref_length, "Characters in each ref")
      ->check(CLI::Range(0, 64));
  add_events(*verb, traffic.events);
  on_run(*verb, [options] { return generate(*options); });
}

}  // namespace pledger::cli
