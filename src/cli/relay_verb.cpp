#include <fmt/format.h>

#include "cli/verbs.h"
#include "relay/haproxy.h"
#include "relay/haproxy_text.h"

namespace pledger::cli {
namespace {

struct RelayOptions {
  std::filesystem::path config;
  bool check = false;
};

Result<> run_relay(const RelayOptions& options) {
  const auto config = config::load<relay::Config>(options.config);
  PLEDGER_TRY(config);
  if (!options.check) return relay::run(*config);
  return relay::check(*config).map([&] { fmt::print("{} is sound.\n", options.config.string()); });
}

// Until the validators first change, the text depends only on their addresses, so it needs no
// charter.
Result<> show_relay(const relay::Config& config) {
  const ledger::Charter alike{.validators =
                                  std::vector<ledger::ValidatorInfo>(config.validators.size())};
  std::error_code unreadable;
  const auto validators = exists(config.scratch / relay::kSetFile, unreadable)
                              ? load_validators(config)
                              : ledger::ValidatorSet::of_founders(alike);
  PLEDGER_TRY(validators);
  fmt::print("{}", haproxy_text(with_addresses_of(**validators, config), **validators));
  return {};
}

}  // namespace

void add_relay_verb(CLI::App& app) {
  auto options = std::make_shared<RelayOptions>();
  CLI::App* verb = app.add_subcommand("relay", "The proxy that hides members from validators");
  CLI::App* run = verb->require_subcommand(1)->add_subcommand("run", "Run HAProxy as a relay");
  run->add_option("--config", options->config, "relay.toml")->required();
  run->add_flag("--check", options->check, "Only check the configuration");
  CLI::App* show = verb->add_subcommand("show", "Print the configuration that HAProxy is given");
  show->add_option("--config", options->config, "relay.toml")->required();
  on_run(*show,
         [options] { return config::load<relay::Config>(options->config).and_then(show_relay); });
  on_run(*run, [options] { return run_relay(*options); });
}

}  // namespace pledger::cli
