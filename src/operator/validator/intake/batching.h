#pragma once

#include <deque>

#include "validator/batches/cadence.h"
#include "validator/intake/submission.h"

namespace pledger::validator {

// Divides the records that were taken into batches, which end at the cadence. Records are passed on
// as they come, so that their proofs are checked while their batch is still open.
class Batching {
 public:
  struct Events {
    Callback<Records> grew;
    // With its last records, if any, and the keys of all.
    Callback<Records, std::vector<SubmissionKey>> cut;
  };

  Batching(Context& context, const Cadence& cadence, Events events);

  void add(Submission submission);

 private:
  void pass_on();
  bool has_room_for(const Submission& submission) const;
  Instant cut_due() const;
  void cut(Records last);

  Context& context_;
  const Cadence& cadence_;
  Events events_;
  std::deque<Submission> fresh_;
  // Of the open batch.
  std::vector<SubmissionKey> keys_;
  std::vector<Instant> joined_at_;
  size_t bytes_ = 0;

  Instant paid_until_;
  Instant last_cut_;
  Alarm fresh_alarm_;
  Alarm cut_alarm_;  // Apart from the last, or each record would set a new timer.
};

}  // namespace pledger::validator
