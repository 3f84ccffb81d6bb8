#pragma once

#include "config/settings.h"

namespace pledger::service {

struct BackupSchedule {
  std::filesystem::path folder;  // Empty for none.
  std::chrono::milliseconds interval = std::chrono::minutes(15);
  uint32_t kept = 8;
};

// wallet.toml. `settings_of` says what each field means.
struct Config {
  net::Address listen{"127.0.0.1", 8443};
  std::vector<std::string> proxies;
  std::filesystem::path certificate = "server.pem";
  std::filesystem::path data = "data";
  std::filesystem::path passphrase_file;
  config::Command passphrase_command;
  BackupSchedule backups;

  std::filesystem::path charter;
  std::vector<net::Address> relays;
  std::vector<net::Address> feed_relays;
  std::vector<net::Address> validators;
  std::filesystem::path relay_authority;
  std::filesystem::path relay_certificate;
  std::string feed = "full";

  uint32_t provers = 0;
  std::chrono::milliseconds proving_time{1000};
  std::vector<net::Address> remote_provers;
  std::filesystem::path prover_key;
  std::filesystem::path prover_certificates;

  bool is_home = false;
};

config::Settings settings_of(Config& config);

}  // namespace pledger::service
