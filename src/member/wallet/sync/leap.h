// What a follower needs of a run of seals whose rows it does not read. No I/O.
#pragma once

#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

struct Leap {
  // A seal that listeners must see: one with a row for the member, a public change or an act, one
  // that ends a period, and the last.
  struct Stop {
    ledger::SealNumber number = 0;
    uint64_t unix_time_ms = 0;
    ledger::Position end = 0;
    ledger::OutlineHash outlines;
    std::vector<ledger::FieldChange> changes{};  // As its outline has them.
    std::vector<ledger::ActNotice> acts{};

    // See SealView::passed.
    Result<SharedSeal> view(const SharedSeal& before) const;
  };

  // The view of the last seal, with the other stops as its `passed`. `before` is the seal that the
  // run follows. It checks nothing, and fails only if the members cannot be read.
  Result<SharedSeal> view(const SharedSeal& before) const;

  ledger::SealHeader header;  // Of the last seal.
  ledger::Cover cover;        // From the end of the seal before the run.
  std::vector<Stop> stops;
};

}  // namespace pledger::wallet
