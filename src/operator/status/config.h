#pragma once

#include "config/settings.h"

namespace pledger::status {

// status.toml: where `pledger status` finds the validators.
struct Config {
  std::filesystem::path charter = "charter";
  std::vector<net::Address> validators;
};

inline config::Settings settings_of(Config& config) {
  return {{"charter", &config.charter, "The ledger's charter, which vouches for each validator."},
          {"validators", &config.validators,
           "Each founder's HTTPS address, in the charter's order, as \"HOST:PORT\". Those who "
           "joined later are found through these, and may be listed after them.",
           config::kRequired}};
}

}  // namespace pledger::status
