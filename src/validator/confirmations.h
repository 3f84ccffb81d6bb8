#pragma once

#include <deque>

#include "validator/ordering.h"
#include "validator/submission.h"
#include "validator/witness.h"

namespace pledger::validator {

// Answers Confirm: a quorum vouches for the commit index after the call arrived, and the answer
// waits until this validator has replayed that far, with a witness.
class Confirmations {
 public:
  Confirmations(Context& context, Ordering& ordering, const Replay& replay, Witness& witness)
      : context_(context), ordering_(ordering), replay_(replay), witness_(witness) {}

  void confirm(Respond respond);
  void read_confirmed(const order::ConfirmedRead& read);
  // For when a fetched seal has replaced unsealed work, which then no witness vouches for.
  void forget_ends();
  // Answers those whose index is replayed or whose time is up.
  void answer_due();

 private:
  struct Waiting {
    order::ReadId read = 0;
    Respond respond;
    Instant give_up_at;
    std::optional<order::Index> index;
    // Once replayed. `index` is then the entry that it follows.
    std::optional<ledger::Position> end;
  };

  Context& context_;
  Ordering& ordering_;
  const Replay& replay_;
  Witness& witness_;
  std::deque<Waiting> waiting_;
};

}  // namespace pledger::validator
