#include "cluster/validator_folder.h"

#include <fmt/format.h>

#include "base/files.h"
#include "cluster/files.h"
#include "validator/server/keys.h"

namespace pledger::cluster {

Result<ledger::ValidatorInfo> make_validator_keys(const Layout& layout, Part part) {
  return validator::make_keys(layout.folder_of(part) / validator::Config{}.keys,
                              fmt::format("validator-{:02}", part.index),
                              fmt::format("operator-{:02}", part.index));
}

Result<> configure_validator(const Layout& layout, Part part, validator::Config config) {
  config.genesis = kGenesisFile;
  std::error_code error;
  create_hard_link(layout.folder() / kGenesisFile, layout.folder_of(part) / kGenesisFile, error);
  if (error) return fail("bad_folder", "cannot link the genesis: " + error.message());
  return write_file(layout.config_of(part), as_bytes(config::to_toml(std::move(config))));
}

}  // namespace pledger::cluster
