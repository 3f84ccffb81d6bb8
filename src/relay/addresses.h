// HAProxy looks a name up only when it starts, and its own resolver knows neither /etc/hosts nor
// search domains. So this looks validators' names up with the system's, and tells a running
// HAProxy.
#pragma once

#include <functional>

#include "relay/config.h"

namespace pledger::relay {

inline constexpr const char* kAdminSocket = "admin.sock";  // In the scratch folder.

// Returns once HAProxy has run the command.
Result<> tell_haproxy(const Config& config, std::string command);

using LookUp = std::function<std::optional<std::string>(const std::string& host)>;

// Points HAProxy at the present address of every validator whose name is found.
Result<> refresh_addresses(const Config& config, const LookUp& look_up);

}  // namespace pledger::relay
