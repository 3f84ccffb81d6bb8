// A host as a process: its folder, threads and sockets.
#pragma once

#include "host/config.h"

namespace pledger::host {

class Server {
 public:
  // Serves until it is destroyed.
  static Result<std::unique_ptr<Server>> start(const Config& config);
  virtual ~Server() = default;
};

}  // namespace pledger::host
