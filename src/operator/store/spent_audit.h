// How far nullifiers that came from a peer have been checked against the seals. The ledger's own
// sum of them can be forged, so the seals and the set are each added up under a secret salt.
#pragma once

#include "store/nullifier_transfer.h"
#include "store/stored_ledger.h"

namespace pledger::store {

struct SpentAudit {
  ledger::SealNumber due_through = 0;  // The set up to this seal is unchecked. 0 if none of it is.
  SpentSalt salt;
  // Of the seals that have been added up. It outlasts a check, so the next reads only later ones.
  ledger::SealNumber added_through = 0;
  ledger::Position end = 0;
  ledger::SpentHash sum;

  // With no file to say otherwise, all of the checkpoint may have come from a peer.
  static SpentAudit load(FileSystem& disk, StoredLedger& stored);
  // Before a peer's set as of that seal takes the place of this disk's.
  static Result<> require(FileSystem& disk, ledger::SealNumber seal);
  // Whether the saved one is of seals after that one, or cannot be read.
  static bool may_go_beyond(FileSystem& disk, ledger::SealNumber seal);
  Result<> save(FileSystem& disk) const;

  Result<> add(const ledger::SealFiles& next);
};

}  // namespace pledger::store
