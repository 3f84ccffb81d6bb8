// A member of a wallet group as a process: its folder, threads and sockets.
#pragma once

#include <functional>

#include "service/server.h"

namespace pledger::group {

using MakePlugins = std::function<service::Plugins()>;  // Called for each term that it leads.

// Serves until it is destroyed.
Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      MakePlugins make_plugins);

}  // namespace pledger::group
