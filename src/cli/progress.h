#pragma once

#include <fmt/format.h>

#include <chrono>
#include <functional>

#include "ledger/types.h"

namespace pledger::cli {

// For a command that goes through the ledger's seals. It writes to the standard error.
inline std::function<void(ledger::SealNumber, ledger::SealNumber)> progress_each_few_seconds() {
  using Clock = std::chrono::steady_clock;
  return [shown = Clock::now()](ledger::SealNumber done, ledger::SealNumber total) mutable {
    if (Clock::now() - shown < std::chrono::seconds(5)) return;
    shown = Clock::now();
    fmt::print(stderr, "seal {} of {}\n", done, total);
  };
}

}  // namespace pledger::cli
