#pragma once

#include "ledger/old_disks.h"
#include "order/types.h"

namespace pledger::validator {

// What the ledger's last seal says about the validators. Every validator has the same at one seal,
// so verdicts may depend on it, unlike Context::validators, which may be ahead.
struct SealedSet {
  ledger::SharedSet set;
  order::Membership membership;                 // Of the log, at the entry that closed that seal.
  std::optional<ledger::SetUpdate> next;        // The update to sign now.
  size_t changes = 0;                           // That the governors have ordered.
  std::optional<ledger::FieldChange> call_off;  // That the last of them is waiting for.
  ledger::OldDisks old_disks;
  uint16_t next_old_disks = 0;  // The bound once `next` is recorded.
  size_t growth_limit = 0;
  ledger::ValidatorIds wanted;  // The voters once those changes have ended.

  bool is_changing() const {
    return next || call_off || membership != order::Membership{set->voters()};
  }
};

using SharedSealedSet = std::shared_ptr<const SealedSet>;

// `last` is that of an earlier seal, or null. It is returned if nothing has changed since.
SharedSealedSet read_sealed_set(const ledger::Charter& charter, const ledger::Fields& fields,
                                const SharedSealedSet& last);

// What the consensus core needs in order to skip to the seal that has these fields.
order::Roll roll_of(const SealedSet& sealed, const ledger::Fields& fields);

}  // namespace pledger::validator
