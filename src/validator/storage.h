// Opening, making and erasing a validator's disk. All of it blocks.
#pragma once

#include "validator/commit/logged_bodies.h"
#include "validator/setup.h"

namespace pledger::validator {

struct Storage {
  std::shared_ptr<store::StoredLedger> ledger;
  std::shared_ptr<store::OrderLog> log;
  LogContents log_contents;

  std::shared_ptr<store::Archive> archive() const { return {ledger, &ledger->archive()}; }
};

// The first disk of a new ledger's validator: the only kind that is fresh and not blank.
Result<> init_storage(store::FileSystem& disk, const ledger::Genesis& genesis,
                      const proof::Verifier& verifier);

// An empty disk becomes a blank one that holds the genesis.
Result<Storage> open_storage(store::FileSystem& disk, const Setup& setup,
                             const proof::Verifier& verifier);

Result<> erase_storage(store::FileSystem& disk, const ledger::LedgerId& ledger);

}  // namespace pledger::validator
