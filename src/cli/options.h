#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/verbs.h"
#include "net/address.h"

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
