#include <fmt/format.h>

#include "base/files.h"
#include "cli/lab/verbs.h"
#include "cluster/layout.h"
#include "cluster/owned_filler.h"
#include "store/ageing.h"

namespace pledger::cli {
namespace {

struct AgeOptions {
  std::filesystem::path folder;
  std::filesystem::path genesis;
  std::filesystem::path seeds;
  uint64_t notes = 0;
  std::optional<uint32_t> validator;
  uint64_t whole_mib = store::kWholeHistoryMib;
  double spread = cluster::kUsualSpread;
  bool has_hints = false;
};

Result<cluster::OwnedFiller> owners_of(const ledger::Genesis& genesis, const AgeOptions& options) {
  if (options.seeds.empty()) return cluster::OwnedFiller{};
  return cluster::read_seeds(options.seeds).and_then([&](const auto& seeds) {
    return cluster::make_owned_filler(genesis, seeds, options.notes, options.spread);
  });
}

Result<std::optional<store::AgedShards>> shards_of(const ledger::Charter& charter,
                                                   const AgeOptions& options,
                                                   store::FileSystem& disk) {
  if (!options.validator) return std::nullopt;
  const size_t validators = charter.validators.size();
  if (*options.validator >= validators) {
    return fail("no_validator", fmt::format("the validators' ids are 0 to {}", validators - 1));
  }
  if (!ledger::is_coded_among(validators)) return std::nullopt;
  return store::AgedShards{store::HistorySizes::keeping_whole(options.whole_mib),
                           {{static_cast<ledger::HolderId>(*options.validator), &disk}}};
}

Result<> run_age(const AgeOptions& options) {
  const auto genesis = read_file(options.genesis).and_then(ledger::decode_genesis);
  PLEDGER_TRY(genesis);
  const auto owners = owners_of(*genesis, options);
  PLEDGER_TRY(owners);
  const auto disk = store::open_folder(options.folder);
  PLEDGER_TRY(disk);
  const auto shards = shards_of(genesis->charter, options, **disk);
  PLEDGER_TRY(shards);
  const auto show_tenths = [&, shown = uint64_t{0}](uint64_t done) mutable {
    const uint64_t tenths = done * 10 / options.notes;
    if (std::exchange(shown, tenths) != tenths) fmt::print(stderr, "{} notes\n", done);
  };
  PLEDGER_TRY(store::age(**disk, *genesis, options.notes, owners->write, show_tenths, *shards,
                         options.has_hints ? ledger::kCurrentFormat : store::kFillerFormat));
  fmt::print("Aged {} with {} notes of filler.\n", options.folder.string(), options.notes);
  return {};
}

}  // namespace

void add_age_verb(CLI::App& app) {
  auto options = std::make_shared<AgeOptions>();
  CLI::App* verb = app.add_subcommand(kAge.name, kAge.help);
  verb->add_option("folder", options->folder, "A validator's data folder")->required();
  verb->add_option("--genesis", options->genesis, "The test ledger's genesis file")->required();
  verb->add_option("--history-notes", options->notes, "The same number on every validator")
      ->required()
      ->check(CLI::Range(int64_t{0}, int64_t{1'000'000'000'000}));
  CLI::Option* validator = verb->add_option(
      "--validator", options->validator,
      "The folder's validator, by id. Old history is then coded at once. Give it on all or none");
  verb->add_option("--whole-history-mib", options->whole_mib, "The same number on every validator")
      ->needs(validator)
      ->capture_default_str();
  verb->add_option("--owned-by", options->seeds,
                   "A cluster's seeds file. The notes then hold its members' opening balances");
  verb->add_option("--history-spread", options->spread,
                   "Of owned notes' values, 0 to 3; default 1.5");
  verb->add_flag("--with-hints", options->has_hints,
                 "In the present format, which light wallets can read. It takes twice the disk")
      ->excludes("--owned-by");
  on_run(*verb, [options] { return run_age(*options); });
}

}  // namespace pledger::cli
