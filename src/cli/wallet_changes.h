#pragma once

#include "service/cli/wallet_calls.h"

namespace pledger::cli {

// Prints the answer to a change of clerks or policy.
Result<> print_change(const Caller& caller, const Result<nlohmann::json>& answer,
                      const std::function<void(const nlohmann::json&)>& for_people);

}  // namespace pledger::cli
