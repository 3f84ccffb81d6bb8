// The process around a Node: real threads, sockets and files.
#pragma once

#include "validator/server/config.h"

namespace pledger::validator {

// Makes the first disk of a new ledger's validator, with the genesis as seal 1. Never for a
// machine that replaces another: that one just runs, and fetches the ledger from its peers.
Result<> init(const Config& config);

// Serves for as long as it lives.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(const Config& config);
  virtual ~Server() = default;
};

}  // namespace pledger::validator
