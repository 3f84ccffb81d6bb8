// Before it replays any log, the drafter of a recovery brings its disk up to the longest certified
// chain that anybody has. All of it blocks.
#pragma once

#include "chain/source.h"
#include "store/stored_ledger.h"

namespace pledger::validator {

// Somebody's newest certificate, which holds.
struct Offer {
  std::shared_ptr<chain::Source> source;
  ledger::SealVote seal;
  bool is_validator = false;
};

// Those that lie on the chain of the newest certificate, with that one first.
//
// Two certified chains of one epoch are rivals, and only the banks may choose between them. If an
// archive or a relay has one, the error is `forked`. If only validators do, no offer counts: the
// act then keeps the drafter's side, and declares the other lost.
Result<std::vector<Offer>> agreeing_offers(const ledger::ValidatorSet& set,
                                           std::vector<Offer> offers);

// Adds the seals after the ledger's head and up to `last` to the disk, with their certificates. If
// the sources fail to give some, it keeps those before, and gives that error as its value.
Result<std::optional<Error>> take_chain(store::FileSystem& disk, store::StoredLedger& stored,
                                        const ledger::Charter& charter,
                                        const ledger::ValidatorSet& set,
                                        const chain::Sources& sources, ledger::SealNumber last);

// Adds the descriptions of coded segments that the disk lacks, if the sources have them all.
Result<> take_segments(store::FileSystem& disk, const ledger::CodedHistory& coded,
                       const chain::Sources& sources);

// Whether the sources give all of these seals, as certified. It reads them.
bool gives_all(const chain::Sources& sources, const ledger::ValidatorSet& set,
               ledger::SealNumber first, ledger::SealNumber last);

}  // namespace pledger::validator
