#include <fmt/format.h>

#include "archive/config.h"
#include "cli/verbs.h"
#include "host/config.h"
#include "provers/worker.h"
#include "relay/config.h"
#include "service/folder/config.h"
#include "status/config.h"
#include "validator/server/config.h"

namespace pledger::cli {
namespace {

template <class Config>
void add_part(CLI::App& verb, const std::string& name, Config defaults) {
  auto changes = std::make_shared<std::vector<std::string>>();
  CLI::App* part = verb.add_subcommand(name, fmt::format("Print a {}.toml", name));
  part->add_option("settings", *changes, "KEY=VALUE, with commas between a list's items");
  on_run(*part, [changes, defaults]() -> Result<> {
    Config config = defaults;
    for (const std::string& change : *changes)
      PLEDGER_TRY(config::change_setting(change, settings_of(config)));
    fmt::print("{}", config::to_toml(config));
    return {};
  });
}

}  // namespace

void add_config_verb(CLI::App& app) {
  CLI::App* verb =
      app.add_subcommand("config", "Print a commented configuration, with the package's paths");
  verb->require_subcommand(1);
  const std::filesystem::path shared = "/etc/pledger";
  const std::filesystem::path own = "/var/lib/pledger";
  add_part(
      *verb, "validator",
      validator::Config{.genesis = shared / "genesis", .keys = own / "keys", .data = own / "data"});
  add_part(*verb, "archive",
           archive::Config{.genesis = shared / "genesis",
                           .data = own / "archive/data",
                           .storage = {.folder = own / "archive/objects"}});
  add_part(*verb, "prover", provers::Config{});
  add_part(*verb, "relay",
           relay::Config{.certificate = own / "relay.pem",
                         .member_authority = shared / "office.crt",
                         .charter = shared / "charter",
                         .scratch = own / "relay"});
  add_part(*verb, "status", status::Config{.charter = shared / "charter"});
  const service::Config wallet{.passphrase_file = shared / "passphrase",
                               .charter = shared / "charter",
                               .relay_authority = shared / "office.crt",
                               .relay_certificate = own / "member.pem"};
  add_part(*verb, "wallet", wallet);
  add_part(*verb, "host", host::Config{wallet});
}

}  // namespace pledger::cli
