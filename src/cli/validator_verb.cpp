#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/allocator.h"
#include "cli/options.h"
#include "cli/stop_signal.h"
#include "consortium/enrolment.h"
#include "discovery/discovery.h"
#include "validator/server/keys.h"
#include "validator/server/member.h"
#include "validator/server/server.h"

namespace pledger::cli {
namespace {

CLI::App& add_with_config(CLI::App& parent, const std::string& name, const std::string& help,
                          std::function<Result<>(const validator::Config&)> action) {
  return add_configured(parent, name, help, [action = std::move(action)](const auto& file) {
    return config::load<validator::Config>(file).and_then(action);
  });
}

Result<> run(const validator::Config& config) {
  const StopSignal stop;  // First, or the thread that warms memory could take the signal.
  if (config.validators_on_machine <= 1) keep_memory_warm(size_t{config.warm_memory_mib} << 20);
  auto server = validator::Server::start(config);
  while (!server && server.error().code == discovery::kNobodyAnswers) {
    spdlog::warn("{}. It keeps trying", server.error().message);
    if (stop.has_come()) return {};
    server = validator::Server::start(config);
  }
  PLEDGER_TRY(server);
  stop.wait();
  return {};
}

Result<> check_validator(const validator::Config& config) {
  const auto member = validator::load_member(config);
  PLEDGER_TRY(member);
  const validator::Setup& setup = member->setup;
  const ledger::ValidatorInfo& self = setup.validators->ever()[setup.self].info;
  const std::string file = (config.keys / validator::kCertificateFile).string();
  PLEDGER_TRY(net::check_can_serve(member->certificate.certificate_pem, file));
  PLEDGER_TRY(net::check_issuer(member->certificate.certificate_pem, self.authority_pem, file));
  const ledger::Charter& charter = setup.genesis->charter;
  fmt::print("The configuration is good: {} is validator {} of {} in {}{}.\n", self.name,
             setup.self, setup.validators->members().size(), charter.name,
             charter.test ? ", a test ledger on which nothing is private" : "");
  return {};
}

void add_keys(CLI::App& parent) {
  struct Options {
    std::filesystem::path folder;
    std::string name;
    std::string operator_name;
    passphrase::Source passphrase;
  };
  auto options = std::make_shared<Options>();
  CLI::App* verb = parent.add_subcommand("keys", "Make a validator's keys and its public file");
  verb->add_option("--dir", options->folder, "A new folder for them")->required();
  verb->add_option("--name", options->name, "The validator's name")->required();
  verb->add_option("--operator", options->operator_name, "Who runs it")->required();
  add_passphrase_options(*verb, "", options->passphrase.file, options->passphrase.command,
                         "It encrypts the keys, if you give one");
  on_run(*verb, [options] {
    return validator::make_keys(options->folder, options->name, options->operator_name,
                                options->passphrase)
        .map([&](const ledger::ValidatorInfo& info) {
          fmt::print("Publish {}, and keep the other files secret.\n",
                     (options->folder / validator::kPublicFile).string());
          fmt::print("Its fingerprint is {}. Tell the banks that by another channel.\n",
                     consortium::fingerprint_of(info));
        });
  });
}

}  // namespace

void add_validator_verb(CLI::App& app) {
  CLI::App* verb = app.add_subcommand("validator", "Set up and run one validator");
  verb->require_subcommand(1);
  add_keys(*verb);
  add_change_of_validators_passphrase(*verb);
  add_with_config(*verb, "check", "Check the configuration, the keys and the genesis",
                  check_validator);
  add_with_config(*verb, "init", "Make the first disk of a new ledger; never for a replacement",
                  validator::init);
  add_with_config(*verb, "run", "Serve until SIGTERM or SIGINT", run);
}

}  // namespace pledger::cli
