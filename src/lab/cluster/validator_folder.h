// What the folder of a test cluster's validator holds, whether it is a founder or joins later.
#pragma once

#include "cluster/layout.h"
#include "validator/server/config.h"

namespace pledger::cluster {

// Each validator has an operator of its own, and both are named by its id.
Result<ledger::ValidatorInfo> make_validator_keys(const Layout& layout, Part part);

// Writes its configuration, and links the cluster's genesis beside it.
Result<> configure_validator(const Layout& layout, Part part, validator::Config config);

}  // namespace pledger::cluster
