#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/cores.h"
#include "sim/distances.h"
#include "sim/lying/trial.h"
#include "sim/sweep.h"

namespace {

using pledger::sim::Range;

void add_range(CLI::App& app, const std::string& name, Range& range, Range allowed,
               const std::string& help) {
  const auto parse = [=, &range](const std::string& text) {
    const size_t dash = text.find('-');
    const std::string last = dash == std::string::npos ? text : text.substr(dash + 1);
    if (!absl::SimpleAtoi(text.substr(0, dash), &range.first) ||
        !absl::SimpleAtoi(last, &range.last) || range.first > range.last ||
        range.first < allowed.first || range.last > allowed.last) {
      throw CLI::ValidationError(name, "give a number, or FROM-TO, between " +
                                           std::to_string(allowed.first) + " and " +
                                           std::to_string(allowed.last));
    }
  };
  app.add_option_function<std::string>(name, parse, help);
}

}  // namespace

int main(int argc, char** argv) {
  pledger::sim::Sweep sweep{{3, 6}, {1, 100}, pledger::usable_cores()};
  CLI::App app("Runs validators and wallets through seeded faults, and checks every promise.");
  add_range(app, "--validators", sweep.validators, {1, 100}, "Cluster sizes (3-6)");
  add_range(app, "--seeds", sweep.seeds, {0, INT64_MAX}, "Seeds (1-100)");
  app.add_option("--threads", sweep.processes, "Seeds at once (one for each core)")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--trace", sweep.is_traced, "Print every fault, order, answer and log line");
  app.add_flag("--stop-at-first", sweep.stops_at_first, "Start no more seeds after a violation");
  app.add_flag("--liar", sweep.has_liar, "Run validators alone, of which one lies");
  app.add_flag("--light", sweep.has_light_wallets, "Start most wallets in light mode")
      ->excludes("--liar");
  app.add_flag("--loans", sweep.has_loans, "Have the clerks lend, and correct their mistakes")
      ->excludes("--liar", "--light");
  app.add_flag("--archive", sweep.has_archive, "Add an archive, and carry stores to new keys")
      ->excludes("--liar", "--light", "--loans");
  app.add_option("--regions", sweep.regions,
                 "Spread the machines by a file such as bench/regions.json");
  app.callback([&] {
    if (!sweep.regions.empty()) {
      const auto world = pledger::regions::read_world(sweep.regions);
      if (!world) throw CLI::ValidationError("--regions", world.error().message);
      pledger::sim::Distances::use(*world);
    }
    if (sweep.has_liar && (sweep.validators.first < pledger::sim::kFewestWithLiar ||
                           sweep.validators.last > pledger::sim::kMostWithLiar)) {
      throw CLI::ValidationError("--liar", "it needs 3 to 60 validators");
    }
  });
  CLI11_PARSE(app, argc, argv);
  return run(sweep) == 0 ? 0 : 1;
}
