// The CPU time that the cache of rows takes for each row that it adds, and for each that is
// fetched. It fails unless every fetched row proves itself.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "../meters.h"
#include "base/temp_dir.h"
#include "ledger/sample.h"
#include "store/row_cache.h"

namespace pledger {
namespace {

constexpr size_t kFetches = 2000;

template <class Work>
double cpu_us_of(Work work) {
  const double before = seconds_of(CLOCK_THREAD_CPUTIME_ID);
  work();
  return 1e6 * (seconds_of(CLOCK_THREAD_CPUTIME_ID) - before);
}

void run(size_t seals, size_t rows_in_seal) {
  const TempDir folder;
  const auto disk = store::open_folder(folder.path()).value();
  const std::shared_ptr<store::Archive> archive = store::Archive::open(*disk).value();
  ledger::sample::Chain chain;
  PLEDGER_CHECK(archive->put(chain.seals.back().files));
  store::RowCache cache(*disk, archive,
                        store::SealedTree::of(chain.ledger.head(), chain.ledger.sealed_frontier()),
                        {});
  double adding_us = 0;
  for (size_t count = 0; count < seals; ++count) {
    for (size_t row = 0; row < rows_in_seal; ++row)
      chain.submit(ledger::sample::transaction(chain.ledger.end(), chain.anchor()));
    chain.seal();
    const auto sealed = std::make_shared<const ledger::Sealed>(std::move(chain.seals.back()));
    PLEDGER_CHECK(archive->put(sealed->files) && archive->sync());
    adding_us += cpu_us_of([&] {
      cache.note(sealed);
      while (cache.is_behind()) PLEDGER_CHECK(cache.step());
    });
  }

  const store::CacheView& view = cache.view();
  const ledger::Cover tree = cover_of(chain.ledger.sealed_frontier());
  std::mt19937_64 random(seals);
  double path_us = 0;
  double row_us = 0;
  for (size_t count = 0; count < kFetches; ++count) {
    const ledger::Position position = view.first + random() % (view.end - view.first);
    std::vector<ledger::TreeHash> siblings;
    ledger::WholeRow row;
    path_us += cpu_us_of([&] { siblings = view.siblings(position, ledger::kTreeDepth).value(); });
    row_us += cpu_us_of([&] { row = view.row(position).value(); });
    PLEDGER_CHECK(is_sound(row) && tree.holds(row.scan.leaf, position, siblings));
  }
  fmt::print("{:.2f} us to add a row, {:.0f} us to read a path, and {:.0f} us to read its row\n",
             adding_us / static_cast<double>(view.end - view.first), path_us / kFetches,
             row_us / kFetches);
}

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  size_t seals = 60;
  size_t rows_in_seal = 3500;
  CLI::App app("The cost of the cache of rows");
  app.option_defaults()->always_capture_default();
  app.add_option("--seals", seals)->check(CLI::PositiveNumber);
  app.add_option("--rows", rows_in_seal, "In each seal")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  pledger::run(seals, rows_in_seal);
}
