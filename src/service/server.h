// A wallet as a process: its folder, threads and sockets.
#pragma once

#include "service/folder/config.h"

namespace pledger::service {

class Server {
 public:
  // Reads every file that `config` names, and unseals the seed. It changes nothing, so it may run
  // beside the wallet itself.
  static Result<> check(const Config& config);

  // Serves until it is destroyed.
  static Result<std::unique_ptr<Server>> start(const Config& config);
  virtual ~Server() = default;
};

}  // namespace pledger::service
