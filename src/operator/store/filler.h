// Filler seals age a test ledger. Their rows are pseudo-random bytes.
#pragma once

#include <algorithm>
#include <functional>

#include "ledger/seal.h"
#include "ledger/tree.h"

namespace pledger::store {

// The default, whatever the ledger's own format, since these rows are the smallest. Light wallets
// can read only the present format. Its filler has hints, and sound rows whose commitments are
// zero.
inline constexpr ledger::Format kFillerFormat = ledger::Format::v1;
inline constexpr size_t kFillerRows = 5000;  // As a seal has at 20,000 transactions a second.

constexpr uint64_t filler_rows(uint64_t notes) {
  return notes / ledger::kNotesPerTx + (notes % ledger::kNotesPerTx != 0);
}
// They are seals 2 onwards.
constexpr uint64_t filler_seals(uint64_t notes) {
  return (filler_rows(notes) + kFillerRows - 1) / kFillerRows;
}

// Filler rows up to and including a seal.
constexpr uint64_t filler_rows_to(uint64_t notes, ledger::SealNumber number) {
  return std::min(filler_rows(notes), (number - 1) * kFillerRows);
}
constexpr size_t filler_rows_in(uint64_t notes, ledger::SealNumber number) {
  return filler_rows_to(notes, number) - filler_rows_to(notes, number - 1);
}

// Writes members' notes over a seal's pseudo-random rows. It must be thread-safe and deterministic.
using FillerOwners = std::function<void(ledger::SealNumber, ledger::Scan&, ledger::Detail&)>;

struct Filler {
  ledger::Seal seal;
  ledger::SealFiles files;
};

// Of the header, only `number`, `format` and `parts` are set. It depends on no other seal, and is
// thread-safe. Only the default format may have owners.
Filler make_filler(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows,
                   const FillerOwners& owners = {}, ledger::Format format = kFillerFormat);

// Fills in the rest of a filler's header. `tree` has its leaves appended.
void link_filler(ledger::Seal& filler, const ledger::SealHeader& before,
                 const ledger::Frontier& tree);

}  // namespace pledger::store
