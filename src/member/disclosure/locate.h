// Finds the transactions that a disclosure is about: for its maker, and for its reader.
#pragma once

#include "contracts/pool/rules/receipt.h"
#include "disclosure/reading.h"
#include "disclosure/row_proof.h"

namespace pledger::disclosure {

// One transaction, and a state of the ledger that knows its members.
struct Located {
  ledger::Position position = 0;
  pool::Rows rows;
  uint64_t unix_time_ms = 0;
  pool::State::Ptr pool;

  static Located of(const wallet::KeptRow& row, pool::State::Ptr pool);
};

// Whether a maker needs nothing more of this row than its wallet has stored.
bool is_complete(const wallet::SealView& head, const std::optional<wallet::KeptRow>& stored);
// For the maker. `stored` is what its wallet has for each of `positions`, which rise. A release
// before 0.7 kept too little, so the rest is read from the ledger, once for all later disclosures.
Result<std::vector<wallet::KeptRow>> complete_own_rows(
    const Inquiry& inquiry, std::span<const ledger::Position> positions,
    std::vector<std::optional<wallet::KeptRow>> stored);
// None unless every row has one, and every reader can use them.
std::vector<RowProof> proofs_of(const wallet::SealView& head,
                                std::span<const wallet::KeptRow> rows);

// For the reader. `positions` rise. Without `proofs`, or if a recovery has lost their roots, it
// reads the ledger. Fails with `false_receipt` if the ledger has no such rows.
Result<std::vector<Located>> locate_all(const Inquiry& inquiry, std::span<const RowProof> proofs,
                                        std::span<const ledger::Position> positions);

using Locate = std::function<Result<std::vector<Located>>(std::span<const ledger::Position>)>;

}  // namespace pledger::disclosure
