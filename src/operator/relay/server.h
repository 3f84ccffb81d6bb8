#pragma once

#include "relay/config.h"

namespace pledger::relay {

// A relay on real sockets and threads. It runs until it is destroyed.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(const Config& config);
  virtual ~Server() = default;
};

// Finds what would stop a start, and checks that each validator that answers is the one that the
// charter names. It writes nothing.
Result<> check(const Config& config);

}  // namespace pledger::relay
