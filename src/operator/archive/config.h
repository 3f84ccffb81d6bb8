#pragma once

#include "bucket/place.h"

namespace pledger::archive {

// archive.toml. `settings_of` says what each field means.
struct Config {
  std::filesystem::path genesis = "genesis";
  std::vector<net::Address> validators;
  std::vector<net::Address> archives;
  std::filesystem::path data = "data";
  bucket::Place storage{.folder = "objects"};
  net::Address listen{"0.0.0.0", 7700};
  net::Address metrics_listen{"127.0.0.1", 7701};
  uint32_t check_mib_per_second = 8;
};

config::Settings settings_of(Config& config);

}  // namespace pledger::archive
