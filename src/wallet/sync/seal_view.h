// What is public of one seal, worked out once for any number of wallets.
#pragma once

#include <memory>

#include "contracts/pool/rules/state.h"
#include "ledger/seal.h"
#include "notes/scanner.h"
#include "wallet/sync/tree_step.h"

namespace pledger::wallet {

// Immutable, so any thread may read it.
struct SealView {
  ledger::SealHeader header;
  // Empty, or one for each position from `tree.first()`.
  std::vector<ledger::ScanRow> rows;
  notes::TagColumns tags;  // Of `rows`.
  // Only of the genesis, whose detail file every wallet reads, and of filler that has owners.
  std::vector<ledger::DetailRow> details;
  std::vector<ledger::FieldChange> changes;
  TreeStep tree;
  // As of this seal. `pool` holds the members, and stays one object until an act changes it.
  ledger::Fields fields;
  pool::State::Ptr pool;

  const notes::Registry& registry() const { return pool->registry(); }
  ledger::Anchor anchor() const { return {header.number, header.root}; }
};

using SharedSeal = std::shared_ptr<const SealView>;

}  // namespace pledger::wallet
