#pragma once

#include "consortium/api/plugin.h"
#include "contracts/list.h"
#include "disclosure/api/plugin.h"

namespace pledger {

// All that a wallet's service runs: the contracts, and what builds on the pool.
inline service::Plugins make_plugins() {
  service::Plugins plugins = contracts::make_plugins();
  plugins.add(consortium::make_plugin());
  plugins.add(disclosure::make_plugin());
  return plugins;
}

}  // namespace pledger
