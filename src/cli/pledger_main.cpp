// The program for production machines. Whatever makes test ledgers or cheaper proofs is in
// `pledger-lab`, to which this one passes its whole command line if that lies beside it.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/verbs.h"
#include "process/process.h"
#include "proof/mock.h"

namespace pledger::cli {
namespace {

using Command = std::vector<std::string>;

// Returns only if it cannot.
Error become_lab(Command command) {
  std::error_code error;
  const auto self = std::filesystem::read_symlink("/proc/self/exe", error);
  const auto lab = self.parent_path() / "pledger-lab";
  if (error || !exists(lab, error)) {
    return {"no_lab", fmt::format("this needs {}, which is for test machines. Install the package "
                                  "pledger-lab, or put that program beside this one",
                                  lab.string())};
  }
  command.front() = lab;
  return process::become(std::move(command));
}

void add_lab_verbs(CLI::App& app, const Command& command) {
  for (const auto& [name, help] : kLabVerbs) {
    CLI::App& verb = *app.add_subcommand(name, help)->group("With pledger-lab installed");
    verb.prefix_command()->set_help_flag();
    on_run(verb, [&command]() -> Result<> { return tl::unexpected(become_lab(command)); });
  }
}

void pay_for_whole_proofs(service::Config& config, const Command& command) {
  if (config.proving_time >= proof::kProvingCost) return;
  const Error error = become_lab(command);
  spdlog::warn("`proving_ms` is {}, but each proof will take its whole second: {}",
               config.proving_time.count(), error.message);
  config.proving_time = std::chrono::ceil<std::chrono::milliseconds>(proof::kProvingCost);
}

}  // namespace
}  // namespace pledger::cli

int main(int argc, char** argv) {
  const pledger::cli::Command command(argv, argv + argc);
  return pledger::cli::run_program(
      argc, argv, [&](CLI::App& app) { pledger::cli::add_lab_verbs(app, command); },
      [&](auto& config) { pledger::cli::pay_for_whole_proofs(config, command); });
}
