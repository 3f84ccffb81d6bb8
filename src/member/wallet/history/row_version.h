#pragma once

#include <cstdint>

namespace pledger::wallet {

// The first byte of a history row's body.
inline constexpr uint8_t kEntryVersion = 2;
// Every row has this label, apart from those of release 0.1, which began with no version.
inline constexpr uint32_t kVersionedLabel = 1U << 15;

}  // namespace pledger::wallet
