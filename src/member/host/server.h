// A host as a process: its folder, threads and sockets.
#pragma once

#include "host/config.h"

namespace pledger::host {

class Server {
 public:
  // Serves until it is destroyed.
  static Result<std::unique_ptr<Server>> start(const Config& config);
  virtual ~Server() = default;

  // Call it several times a second. After a fault of mail.db it starts the host again, with that
  // file mended. If it fails, the host has ended.
  virtual Result<> tend() = 0;
};

}  // namespace pledger::host
