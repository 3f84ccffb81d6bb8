#pragma once

#include "order/core.h"
#include "validator/context.h"

namespace pledger::validator {

// A disk that was put back to the middle of a change has every update of the set, and still counts
// the earlier voters. So voters that have no leader say whom their logs count. While one of them is
// heard to be ahead with other voters, it is the one to elect, and any log behind it is outranked.
class LaterVoters {
 public:
  static constexpr Duration kTimeToHear = std::chrono::seconds(1);  // Of every voter that reports.
  static constexpr Duration kReportLife = 2 * kTimeToHear;

  LaterVoters(const Context& context, const order::Core& core)
      : context_(context), core_(core), report_at_(context.now()) {}

  void report_if_due();  // For a validator that could lead.
  void receive(const VotersReport& report);

  // Never once this validator is trusted, since its disk has then forgotten nothing.
  bool outrank(order::Point log) const;

 private:
  const Context& context_;
  const order::Core& core_;
  Instant report_at_;
  order::Point furthest_;
  Instant heard_until_ = Instant::min();
};

}  // namespace pledger::validator
