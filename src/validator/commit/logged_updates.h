#pragma once

#include <map>

#include "ledger/validator_set.h"
#include "order/types.h"

namespace pledger::validator {

// The updates of the validators' set that entries of the log record, committed or not.
class LoggedUpdates {
 public:
  explicit LoggedUpdates(const order::Saved& saved);

  void follow(const order::Write& write);
  uint64_t version() const;  // Of the set after the last of them. Zero if there is none.

 private:
  void note(order::Index first, std::span<const order::Entry> entries);

  std::map<order::Index, uint64_t> versions_;
};

// `sealed`, and the updates that the log itself shows to have committed.
ledger::SharedSet proven_by(const order::Saved& saved, const ledger::SharedSet& sealed);

// If the log lacks an update of `known`, drops its entries after the last seal, which may have been
// ordered by founders on disks from before the change. That loses nothing: a quorum without this
// validator has the update, and so every entry that committed before it.
void drop_doubtful_entries(order::Saved& saved, order::Index sealed_at,
                           const ledger::ValidatorSet& sealed, const ledger::ValidatorSet& known);

}  // namespace pledger::validator
