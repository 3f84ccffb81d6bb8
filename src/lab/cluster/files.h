// The files at the top of a cluster's folder.
#pragma once

#include "cluster/layout.h"
#include "config/settings.h"

namespace pledger::cluster {

inline constexpr const char* kAddressesFile = "cluster.toml";
inline constexpr const char* kGenesisFile = "genesis";
inline constexpr const char* kCharterFile = "charter";
inline constexpr const char* kSetFile = "validator-set";  // Once the validators have changed.
inline constexpr const char* kOfficeFile = "office.pem";
inline constexpr const char* kSeedsFile = "seeds";  // One a line.

config::Settings settings_of(Addresses& addresses);

}  // namespace pledger::cluster
