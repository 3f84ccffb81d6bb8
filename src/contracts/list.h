// What the program takes from each contract in list.inc.
#pragma once

#include "service/api/plugin.h"

namespace CLI {
class App;
}

// A contract's api/ defines the first, and its cli/ the second.
#define PLEDGER_CONTRACT(name)                    \
  namespace pledger::name {                       \
  std::unique_ptr<service::Plugin> make_plugin(); \
  void add_verbs(CLI::App& app);                  \
  }
#include "contracts/list.inc"
#undef PLEDGER_CONTRACT

// Marks and the payment hub build on the pool, so the service cannot include them either.
namespace pledger::pool {
std::unique_ptr<service::Plugin> make_marks_plugin();
std::unique_ptr<service::Plugin> make_hub_plugin();
}  // namespace pledger::pool

namespace pledger::contracts {

inline service::Plugins make_plugins() {
  service::Plugins plugins;
  plugins.add(pool::make_marks_plugin());
#define PLEDGER_CONTRACT(name) plugins.add(name::make_plugin());
#include "contracts/list.inc"
#undef PLEDGER_CONTRACT
  plugins.add(pool::make_hub_plugin());
  return plugins;
}

// Call it last, since a contract may add to the verb `wallet`.
inline void add_verbs(CLI::App& app) {
#define PLEDGER_CONTRACT(name) name::add_verbs(app);
#include "contracts/list.inc"
#undef PLEDGER_CONTRACT
}

}  // namespace pledger::contracts
