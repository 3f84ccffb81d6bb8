// Ages a test ledger with notes that its members really own.
//
// Members take the filler rows in turn. A member's first rows spend the pieces that the genesis
// gave it, and all its rows together make notes of the same total, three to a row. The rows have no
// proofs, but their leaves, tags, own boxes and nullifiers are those that a wallet reads, so a
// restore from the seed finds the notes, and the pool's relation lets them be spent. They are in
// the ledger's format 1, whose rows are less than half the size.
#pragma once

#include "cluster/layout.h"
#include "ledger/genesis.h"
#include "notes/keys.h"
#include "store/filler.h"

namespace pledger::cluster {

struct OwnedFiller {
  store::FillerOwners write;
  std::vector<notes::MemberId> turns;  // Filler row i belongs to turns[i % turns.size()].
};

// `seeds` are by member id. The result depends only on the arguments, and keeps 8 bytes a note.
Result<OwnedFiller> make_owned_filler(const ledger::Genesis& genesis,
                                      std::span<const notes::Seed> seeds, uint64_t notes,
                                      double spread = kUsualSpread);

// The same for a ledger's `history`. It is empty if that has no owners.
Result<OwnedFiller> owners_of(const History& history, const ledger::Genesis& genesis,
                              std::span<const notes::Seed> seeds);

}  // namespace pledger::cluster
