#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "recoveries/busy_history.h"
#include "recoveries/history_with_acts.h"
#include "recoveries/random_history.h"

namespace {

// The seed decides the kind of history too.
void play(uint64_t seed, bool recovers_twice, bool has_servicing) {
  namespace recoveries = pledger::service::recoveries;
  if (seed % 4 == 3 && !has_servicing) {
    recoveries::BusyHistory history(seed);
    if (recovers_twice) history.second_recovery.emplace(seed);
    return history.play();
  }
  recoveries::RandomHistory history(seed, /*has_charges=*/seed % 4 > 0 || has_servicing);
  history.has_servicing = has_servicing;
  if (recovers_twice) history.second_recovery.emplace(seed);
  history.play(seed % 3 == 0);
}

}  // namespace

int main(int argc, char** argv) {
  uint64_t first = 0;
  uint64_t count = 1;
  uint64_t stride = 1;
  bool tells = false;
  bool recovers_twice = false;
  bool has_servicing = false;
  bool has_acts = false;
  CLI::App app("Plays random histories, loses their ends in a recovery, and compares the books.");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds to play (1)");
  app.add_option("--stride", stride, "Play every so many seeds. With 4, all are of one kind");
  app.add_flag("--tell", tells, "Print warnings, and the borrower's history around each failure");
  app.add_flag("--twice", recovers_twice, "A second recovery comes while the wallets ask again");
  app.add_flag("--servicing", has_servicing, "With credits, waivers and new rates");
  app.add_flag("--acts", has_acts, "The banks' acts are lost too, and paybacks are long");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(tells ? spdlog::level::warn : spdlog::level::off);

  size_t failures = 0;
  for (uint64_t seed = first; seed < first + count * stride; seed += stride) {
    testing::TestPartResultArray results;
    {
      const testing::ScopedFakeTestPartResultReporter reporter(&results);
      has_acts ? pledger::service::recoveries::HistoryWithActs(seed).play()
               : play(seed, recovers_twice, has_servicing);
    }
    failures += results.size() > 0 ? 1 : 0;
    for (int index = 0; index < results.size(); ++index) {
      const std::string_view text = results.GetTestPartResult(index).message();
      const bool is_whole = tells && index + 1 == results.size();
      fmt::print("seed {} broke: {}\n", seed,
                 is_whole ? text : text.substr(0, text.find("\nGoogle Test trace")));
    }
  }
  fmt::print("{} histories, {} with a broken promise\n", count, failures);
  return failures == 0 ? 0 : 1;
}
