#pragma once

#include <deque>

#include "validator/ordering.h"
#include "validator/submission.h"

namespace pledger::validator {

// Answers Confirm: a quorum vouches for the commit index after the call arrived, and the answer
// waits until this validator has replayed that far.
class Confirmations {
 public:
  Confirmations(Context& context, Ordering& ordering, const Replay& replay)
      : context_(context), ordering_(ordering), replay_(replay) {}

  void confirm(Respond respond);
  void read_confirmed(const order::ConfirmedRead& read);
  // Answers those whose index is replayed or whose time is up.
  void answer_due();

 private:
  struct Waiting {
    order::ReadId read = 0;
    Respond respond;
    Instant give_up_at;
    std::optional<order::Index> index;
  };

  Context& context_;
  Ordering& ordering_;
  const Replay& replay_;
  std::deque<Waiting> waiting_;
};

}  // namespace pledger::validator
