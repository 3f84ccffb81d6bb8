#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/passphrase_verbs.h"
#include "cli/verbs.h"
#include "net/address.h"
#include "service/folder/config.h"

namespace pledger::cli {

// An option that takes HOST:PORT,HOST:PORT,...
inline CLI::Option* add_addresses(CLI::App& verb, const std::string& name,
                                  std::vector<net::Address>& addresses, const std::string& help) {
  const auto parse = [&addresses, name](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const auto address = net::parse_address(text);
      if (!address) throw CLI::ValidationError(name, address.error().message);
      addresses.push_back(*address);
    }
  };
  return verb.add_option_function<std::vector<std::string>>(name, parse, help)
      ->delimiter(',')
      ->type_name("HOST:PORT");
}

inline CLI::Option* add_path(CLI::App& verb, const char* name, std::filesystem::path& path,
                             const char* help) {
  return verb.add_option_function<std::string>(
      name, [&path](const std::string& given) { path = std::filesystem::absolute(given); }, help);
}

// What a new wallet and a new host both need.
inline void add_ways_to_ledger(CLI::App& verb, service::Config& config) {
  add_passphrase_options(verb, "", config.passphrase_file, config.passphrase_command,
                         "It encrypts the seed. A file that is absent gets a random one")
      .require_option(1);
  add_path(verb, "--charter", config.charter, "The ledger's charter")->required();
  add_addresses(verb, "--relay", config.relays, "Each relay");
  add_path(verb, "--relay-authority", config.relay_authority, "Vouches for the relays");
  add_path(verb, "--relay-certificate", config.relay_certificate, "Its own, with its key");
  add_addresses(verb, "--validator", config.validators, "Without relays: each, in order");
}

// A verb that takes --config, and runs `action` on that file.
inline CLI::App& add_configured(CLI::App& parent, const std::string& name, const std::string& help,
                                std::function<Result<>(const std::filesystem::path&)> action) {
  auto file = std::make_shared<std::string>();
  CLI::App& verb = *parent.add_subcommand(name, help);
  verb.add_option("--config", *file, "Its TOML file")->required();
  on_run(verb,
         [file, action = std::move(action)] { return action(std::filesystem::absolute(*file)); });
  return verb;
}

}  // namespace pledger::cli
