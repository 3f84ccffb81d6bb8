#pragma once

#include <CLI/CLI.hpp>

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

}  // namespace pledger::cli
