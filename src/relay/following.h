// Keeps a running HAProxy in step with the ledger's validators, through its admin socket. A reload
// would do it too, but would make every member connect again.
#pragma once

#include "ledger/validator_set.h"
#include "relay/config.h"

namespace pledger::relay {

// In a child process that ends with this one. HAProxy's configuration was written for `validators`.
Result<> keep_following(const Config& config, ledger::SharedSet validators);

}  // namespace pledger::relay
