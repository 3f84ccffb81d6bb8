// Filler seals age a test ledger. Their rows are pseudo-random bytes of the real size.
#pragma once

#include "ledger/seal.h"

namespace pledger::store {

inline constexpr size_t kFillerRows = 5000;  // As a seal has at 20,000 transactions a second.

constexpr uint64_t filler_rows(uint64_t notes) {
  return notes / ledger::kNotesPerTx + (notes % ledger::kNotesPerTx != 0);
}
// They are seals 2 onwards.
constexpr uint64_t filler_seals(uint64_t notes) {
  return (filler_rows(notes) + kFillerRows - 1) / kFillerRows;
}

struct Filler {
  ledger::Seal seal;
  ledger::SealFiles files;
};

// The slow part, which depends on no other seal. Of the header, only `number` and `parts` are set.
Filler make_filler(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows);

}  // namespace pledger::store
