// The few spans of time that all of the link goes by. None depends on the size of the ledger.
#pragma once

#include "base/loop.h"

namespace pledger::wallet {

// How long a server's failure, or its word on its load, still counts. A quiet wallet hears several
// validators in this time.
inline constexpr Duration kShortMemory = std::chrono::seconds(10);

}  // namespace pledger::wallet
