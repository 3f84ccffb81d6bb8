#pragma once

#include <cstdint>

namespace pledger::wallet {

// What to do with a transaction that has been proved.
enum class Review : uint8_t { send, wait, drop };

}  // namespace pledger::wallet
