#include <fmt/format.h>

#include "base/files.h"
#include "cli/verbs.h"
#include "store/ageing.h"

namespace pledger::cli {
namespace {

struct AgeOptions {
  std::filesystem::path folder;
  std::filesystem::path genesis;
  uint64_t notes = 0;
};

Result<> run_age(const AgeOptions& options) {
  const auto genesis = read_file(options.genesis).and_then(ledger::decode_genesis);
  PLEDGER_TRY(genesis);
  const auto disk = store::open_folder(options.folder);
  PLEDGER_TRY(disk);
  uint64_t tenths_shown = 0;
  PLEDGER_TRY(store::age(**disk, *genesis, options.notes, [&](uint64_t done) {
    const uint64_t tenths = done * 10 / options.notes;
    if (std::exchange(tenths_shown, tenths) != tenths) fmt::print(stderr, "{} notes\n", done);
  }));
  fmt::print("Aged {} with {} notes of filler.\n", options.folder.string(), options.notes);
  return {};
}

}  // namespace

void add_age_verb(CLI::App& app) {
  auto options = std::make_shared<AgeOptions>();
  CLI::App* verb = app.add_subcommand("age", "Give a new test ledger a long history of filler");
  verb->add_option("folder", options->folder, "A validator's data folder")->required();
  verb->add_option("--genesis", options->genesis, "The test ledger's genesis file")->required();
  verb->add_option("--history-notes", options->notes, "The same number on every validator")
      ->required()
      ->check(CLI::Range(int64_t{0}, int64_t{1'000'000'000'000}));
  on_run(*verb, [options] { return run_age(*options); });
}

}  // namespace pledger::cli
