// Which seals hold a copy of the public state, so that a new member need not read the ledger's
// past. See journal/cheap-acts.md.
#pragma once

#include <bit>

#include "ledger/types.h"

namespace pledger::ledger {

// A state this small goes with every act, as every state does in format 2.
inline constexpr uint64_t kSmallStateBytes = 64 << 10;

// For the seal that has the rows from `first` until `end`.
constexpr bool holds_state(Format format, bool has_acts, uint64_t state_bytes, Position first,
                           Position end) {
  constexpr uint64_t kMostBytesForARow = 16;
  constexpr uint64_t kFewestRowsBetween = 1 << 18;
  if (format == Format::v1) return false;
  if (format == Format::v2 || state_bytes <= kSmallStateBytes) return has_acts;
  const uint64_t rows =
      std::max(kFewestRowsBetween, std::bit_ceil(state_bytes / kMostBytesForARow));
  return first / rows != end / rows;
}

}  // namespace pledger::ledger
