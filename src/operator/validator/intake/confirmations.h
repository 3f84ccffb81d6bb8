#pragma once

#include <deque>

#include "validator/commit/cross_check.h"
#include "validator/commit/ordering.h"
#include "validator/intake/submission.h"

namespace pledger::validator {

// Answers Confirm: a quorum vouches for the commit index after the call arrived, and the answer
// waits until this validator has replayed that far, and a peer has cross-checked it.
class Confirmations {
 public:
  Confirmations(Context& context, Ordering& ordering, const Replay& replay, CrossCheck& cross_check)
      : context_(context), ordering_(ordering), replay_(replay), cross_check_(cross_check) {}

  void confirm(Respond respond);
  void read_confirmed(const order::ConfirmedRead& read);
  // For when a fetched seal has replaced unsealed work, which then no peer has cross-checked.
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
  CrossCheck& cross_check_;
  std::deque<Waiting> waiting_;
};

}  // namespace pledger::validator
