// `pledger archive`: a copy of the ledger's history that no validator holds.
#include <fmt/format.h>

#include "archive/check.h"
#include "archive/notes.h"
#include "archive/server.h"
#include "base/files.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "cli/stop_signal.h"
#include "consortium/act_check.h"

namespace pledger::cli {
namespace {

Result<> run_archive(const std::filesystem::path& config_file) {
  const auto config = config::load<archive::Config>(config_file);
  PLEDGER_TRY(config);
  const StopSignal stop;
  const auto server = archive::Server::start(*config, consortium::check_acts);
  PLEDGER_TRY(server);
  stop.wait();
  return {};
}

void print_findings(const archive::Findings& found, const std::vector<std::string>& others) {
  for (const std::string& name : found.repeated)
    fmt::print("  repeated: {} has seals that another object has too\n", name);
  for (const std::string& fault : found.damaged) fmt::print("  damaged: {}\n", fault);
  for (const std::string& fault : others) fmt::print("  lost: {}\n", fault);
  for (const auto& [first, last] : found.lost)
    fmt::print("  lost: the seals from {} to {}\n", first, last);
}

Result<> check_archive(const std::filesystem::path& config_file) {
  const auto config = config::load<archive::Config>(config_file);
  PLEDGER_TRY(config);
  const auto genesis = read_file(config->genesis).and_then(ledger::decode_genesis);
  PLEDGER_TRY(genesis);
  const auto contents = open_contents(*config, genesis->charter);
  PLEDGER_TRY(contents);
  const ledger::SealNumber last = (*contents)->end().written;
  const auto checked = check_all(
      **contents, *genesis,
      [&, progress = progress_each_few_seconds()](ledger::SealNumber seal, size_t) -> Result<> {
        progress(seal, last);
        return {};
      });
  PLEDGER_TRY(checked);
  fmt::print("Read {} objects with {:.1f} MB of seals from {}.\n", checked->seals.objects,
             static_cast<double>(checked->seals.bytes) / 1e6, (*contents)->name());
  print_findings(checked->seals, checked->others);
  if (!checked->is_whole()) {
    return fail("damaged",
                "the archive is not whole. Restart it, and it fetches what it has lost from the "
                "validators");
  }
  fmt::print("The archive is whole and certified up to seal {}.\n", last);
  return {};
}

}  // namespace

void add_archive_verb(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("archive",
                          "Keep a copy of the ledger's history apart from the validators")
           ->require_subcommand(1);
  add_configured(parent, "run", "Follow the ledger, judge each seal, and write it once",
                 run_archive);
  add_configured(parent, "check", "Read every object back, and say what is lost or damaged",
                 check_archive);
}

}  // namespace pledger::cli
