#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "loans/between_banks.h"
#include "testing/seeded_random.h"

int main(int argc, char** argv) {
  namespace sim = pledger::loan_sim;
  uint64_t first = 0;
  uint64_t count = 1;
  bool tells = false;
  bool has_servicing = false;
  bool recovers = false;
  CLI::App app("Plays random histories of loans against real wallets, and holds them to a model.");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds to play (1)");
  app.add_flag("--tell", tells, "Print the bank's history of each, and the log");
  app.add_flag("--servicing", has_servicing,
               "With credits, waivers, new rates, restores, and commits out of their order");
  app.add_flag("--recovery", recovers, "A recovery then loses the end of each history")
      ->needs("--servicing");
  CLI11_PARSE(app, argc, argv);
  if (!tells) spdlog::set_level(spdlog::level::off);

  sim::Counts counts;
  size_t failures = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const pledger::testing::SeededRandom random(seed);
    try {
      sim::History history(seed, has_servicing);
      const auto tell = [&] {
        if (tells)
          fmt::print("{}\n", history.bank.call("viewer", "GET /v1/history?limit=1000").text);
      };
      tell();
      const absl::Cleanup after_a_recovery = [&] { recovers ? tell() : void(); };
      audit(history, counts, recovers);
      if (!has_servicing) sim::play_between_banks(seed, counts);
    } catch (const std::exception& broken) {
      ++failures;
      fmt::print("seed {} broke: {}\n", seed, broken.what());
    }
  }
  fmt::print("{}\n{} histories, {} with a broken promise\n", sim::json(counts).dump(), count,
             failures);
  return failures == 0 ? 0 : 1;
}
