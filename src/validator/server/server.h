// The process around a Node: real threads, sockets and files.
#pragma once

#include "validator/server/config.h"

namespace pledger::validator {

// Makes the first disk of a new ledger's validator, with the genesis as seal 1. Never for a
// machine that replaces another: that one just runs, and fetches the ledger from its peers.
Result<> init(const Config& config);

// Checks that the genesis, the keys and the addresses belong together, and changes nothing.
Result<> check(const Config& config);

// Serves until SIGINT or SIGTERM.
Result<> run(const Config& config);

}  // namespace pledger::validator
