#pragma once

#include <filesystem>

#include "base/result.h"

namespace pledger::validator {

// One validator process. In a file, relative paths start at the file's folder.
struct Config {
  std::filesystem::path genesis = "genesis";  // ledger::encode_genesis. It gives this one's id.
  std::filesystem::path keys = "keys";        // The folder that make_keys filled.
  std::filesystem::path data = "data";
  std::string peer_listen = "0.0.0.0:7400";    // HOST:PORT for other validators.
  std::string client_listen = "0.0.0.0:7443";  // HOST:PORT for HTTPS: calls, feed and status.
  std::vector<std::string> peers;              // HOST:PORT of each validator, in charter order.
  uint32_t threads = 0;                        // That verify proofs. 0 means one for each core.
  uint64_t cache_mib = 512;                    // For nullifiers.
  uint64_t disk_reserve_mib = 1024;            // With less free, it answers `busy`.
  std::string log_level = "info";
};

// With a comment on each setting.
std::string to_toml(const Config& config);

// Refuses unknown settings. The paths of the result are absolute.
Result<Config> read_config(const std::filesystem::path& file);

}  // namespace pledger::validator
