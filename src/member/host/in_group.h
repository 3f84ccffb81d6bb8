// A host on three machines. journal/a-replicated-host.md has the design.
#pragma once

#include "group/folder/folders.h"
#include "host/config.h"
#include "service/materials.h"
#include "service/server.h"

namespace pledger::host {

// Serves until it is destroyed.
Result<std::unique_ptr<service::Server>> start_in_group(const Config& config,
                                                        service::Materials materials);

// For the commands of group/folder/folders.h.
const group::Kind& hosts();
// As reset_operator, but the member must be running, and the leader makes the change.
Result<group::Repaired> reset_operator_of_group(const std::filesystem::path& config_file);

}  // namespace pledger::host
