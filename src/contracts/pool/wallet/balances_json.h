#pragma once

#include <nlohmann/json.hpp>

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Balances as the API and signed statements show them.
inline nlohmann::json balances_json(const Balances& balances) {
  return {{"limit", to_string(balances.limit())},
          {"drawn", to_string(balances.drawn)},
          {"cash", to_string(balances.cash)}};
}

}  // namespace pledger::pool
