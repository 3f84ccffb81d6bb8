// The metrics that a validator, a relay and a wallet all give about their own process.
#pragma once

#include <chrono>
#include <map>
#include <string>

namespace pledger::net {

// By each certificate's use. Give those that the process has loaded, since a renewed file does
// nothing until a restart.
using Expiries = std::map<std::string, std::chrono::sys_seconds>;

// Prometheus text, with names that start with pledger_`part`_.
std::string process_metrics(const std::string& part, const Expiries& certificates);

}  // namespace pledger::net
