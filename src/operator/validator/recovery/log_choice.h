// Which witness's log a recovery goes on from. A commit is in the log that consensus would elect,
// if it is in any. But nobody signs an entry, and in an outage a liar can get votes for a new term.
// So where logs differ, they are weighed by the operators that hold them.
#pragma once

#include "validator/recovery/testimony.h"

namespace pledger::validator {

struct LogChoice {
  std::optional<ValidatorId> holder;  // None if no log follows the drafter's seals.
  // They hold requests that its log drops, with no fewer operators on their side. Those were never
  // confirmed, unless its holder lies.
  ledger::ValidatorIds opponents;
};

// `head` is the entry that closed the drafter's last seal.
LogChoice choose_log(const ledger::ValidatorSet& set, const Testimonies& logs, order::Point head);

// The first index after `after` at which both have an entry, and not the same one.
std::optional<order::Index> first_difference(const Testimony& one, const Testimony& other,
                                             order::Index after);

}  // namespace pledger::validator
