#include <fmt/format.h>

#include "cli/stop_signal.h"
#include "cli/verbs.h"
#include "relay/server.h"

namespace pledger::cli {
namespace {

struct RelayOptions {
  std::filesystem::path config;
  bool check = false;
};

Result<> run_relay(const RelayOptions& options) {
  const auto config = config::load<relay::Config>(options.config);
  PLEDGER_TRY(config);
  if (options.check) {
    return relay::check(*config).map(
        [&] { fmt::print("{} is sound.\n", options.config.string()); });
  }
  const StopSignal stop;
  const auto server = relay::Server::start(*config);
  PLEDGER_TRY(server);
  stop.wait();
  return {};
}

}  // namespace

void add_relay_verb(CLI::App& app) {
  auto options = std::make_shared<RelayOptions>();
  CLI::App* verb = app.add_subcommand("relay", "Serve the feed, and hide members from validators");
  CLI::App* run = verb->require_subcommand(1)->add_subcommand("run", "Run a relay");
  run->add_option("--config", options->config, "relay.toml")->required();
  run->add_flag("--check", options->check, "Only check the configuration");
  on_run(*run, [options] { return run_relay(*options); });
}

}  // namespace pledger::cli
