#pragma once

#include "consortium/api/plugin.h"
#include "contracts/list.h"
#include "disclosure/api/plugin.h"

namespace pledger {

// All that a wallet's service runs: the contracts, and what builds on the pool.
inline service::Plugins make_plugins_with(consortium::SharedChronicle chronicle) {
  service::Plugins plugins = contracts::make_plugins();
  plugins.add(consortium::make_plugin(std::move(chronicle)));
  plugins.add(disclosure::make_plugin());
  return plugins;
}

inline service::Plugins make_plugins() { return make_plugins_with(nullptr); }

}  // namespace pledger
