#pragma once

#include "config/settings.h"
#include "ledger/validator_set.h"

namespace pledger::relay {

// relay.toml. `settings_of` says what each field means.
struct Config {
  net::Address listen{"0.0.0.0", 7500};
  net::Address metrics_listen{"127.0.0.1", 7501};
  std::filesystem::path certificate = "relay.pem";
  std::filesystem::path member_authority = "members.pem";
  std::filesystem::path charter = "charter";
  std::vector<net::Address> validators;
  std::filesystem::path scratch = "scratch";
  uint32_t calls_per_second = 400;
  uint32_t feed_mib_per_second = 192;
  std::vector<std::string> hosts;
  uint32_t members_in_a_host = 50;
  uint32_t feed_mbit = 0;
  bool feed_only = false;
  std::vector<std::string> barred;
  uint32_t threads = 0;
};

config::Settings settings_of(Config& config);

inline constexpr const char* kSetFile = "validator-set";    // In the scratch folder.
inline constexpr const char* kGovernorsFile = "governors";  // Likewise.

// The validators as this relay last knew them.
Result<ledger::SharedSet> load_validators(const Config& config);

}  // namespace pledger::relay
