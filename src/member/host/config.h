#pragma once

#include "service/folder/config.h"

namespace pledger::host {

// host.toml. `settings_of` says what each field means.
struct Config {
  service::Config common;  // What a lone wallet has too.
  std::string domain;
  net::Address metrics_listen{"127.0.0.1", 8444};
  uint32_t threads = 0;
  uint32_t open_wallets = 12'500;
  std::chrono::milliseconds linger = std::chrono::minutes(2);
  std::chrono::milliseconds mail_backup_interval = std::chrono::days(1);

  std::vector<std::string> identity_providers;

  uint32_t member_calls_per_second = 200;
  uint32_t member_open_calls = 500;
  uint32_t member_pending = 25'000;
  uint32_t member_provers = 8;
  uint32_t member_store_mib = 2048;

  // This is no setting, and only the benchmark's program sets it. So many proofs at once then wait
  // out their time instead of burning it, as on cores that one machine does not have.
  uint32_t delay_provers = 0;
};

config::Settings settings_of(Config& config);
Result<> check_settings(const Config& config);
unsigned threads_of(const Config& config);  // Apart from proving.

// A member's label is the first part of its address, and names its folder. Fails with `bad_name`.
Result<> check_label(std::string_view label);
net::Address address_of(const Config& config, const std::string& label);

}  // namespace pledger::host
