#pragma once

#include "config/settings.h"
#include "passphrase/passphrase.h"
#include "store/coded/history_sizes.h"
#include "store/nullifier_store.h"

namespace pledger::validator {

// One validator process. Read it with config::load, and write it with config::to_toml.
struct Config {
  std::filesystem::path genesis = "genesis";
  std::filesystem::path keys = "keys";
  passphrase::Source passphrase;
  std::filesystem::path data = "data";
  net::Address peer_listen{"0.0.0.0", 7400};
  net::Address client_listen{"0.0.0.0", 7443};
  std::vector<net::Address> peers;
  std::vector<net::Address> join;
  std::vector<net::Address> archives;
  uint32_t cores = 0;
  uint32_t validators_on_machine = 1;
  uint64_t disk_reserve_mib = 1024;
  uint64_t filter_memory_mib = store::NullifierSizes{}.filter_budget_bytes >> 20;
  uint32_t warm_memory_mib = 1024;
  uint64_t whole_history_mib = store::kWholeHistoryMib;
  uint64_t cached_rows = store::kMostCachedRows;
};

config::Settings settings_of(Config& config);

}  // namespace pledger::validator
