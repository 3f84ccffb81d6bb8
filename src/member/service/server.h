// A wallet as a process: its folder, threads and sockets.
#pragma once

#include "service/api/plugin.h"
#include "service/folder/config.h"

namespace pledger::service {

class Server {
 public:
  // Serves until it is destroyed.
  static Result<std::unique_ptr<Server>> start(const Config& config,
                                               std::function<Plugins()> make_plugins);
  virtual ~Server() = default;
};

}  // namespace pledger::service
