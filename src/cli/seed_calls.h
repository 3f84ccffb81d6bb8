// For the verbs that lead to a new key, which must work when every clerk's token has been ended.
#pragma once

#include "service/cli/wallet_calls.h"

namespace pledger::cli {

// As `on_call`, with the option --seed-file.
void on_call_by_clerk_or_seed(CLI::App& verb, std::function<Result<>(const Caller&)> action);

}  // namespace pledger::cli
