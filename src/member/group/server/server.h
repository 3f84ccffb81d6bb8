// A member of a group as a process: its folder, threads and sockets.
#pragma once

#include <functional>

#include "group/server/office.h"
#include "service/materials.h"
#include "service/server.h"

namespace pledger::group {

using MakePlugins = std::function<service::Plugins()>;  // Called for each term that it leads.

// Each serves until it is destroyed. The second is for a wallet.
Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      service::Materials materials, Charge charge);
Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      MakePlugins make_plugins);

}  // namespace pledger::group
