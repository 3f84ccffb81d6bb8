#pragma once

#include <map>

#include "validator/commit/clock_evidence.h"

namespace pledger::validator {

// The latest date that a follower takes on an entry. The ledger's time never goes back, so one
// entry that is dated ahead would end every period and expire every act for good.
//
// The limit goes by this validator's clock, or by a majority's if that is later. It also runs on
// from the latest date that it has taken on their word. So a clock that is slow, or is set back,
// keeps it from nothing that a majority would take, and one that was fast leaves no trace.
class DateLimit {
 public:
  // Clocks that are this close never hold an entry up.
  static constexpr uint64_t kToleranceMs = 120'000;

  DateLimit(Context& context, const std::vector<SignedClock>& saved)
      : context_(context), evidence_(context, saved) {}

  // By a fetched seal, a majority's clocks, or what its disk held when it was opened. Later entries
  // must not count, or a leader could move the limit ahead in small steps.
  void reached(uint64_t unix_time_ms);
  bool allows(uint64_t unix_time_ms) const;
  void took(uint64_t unix_time_ms);  // An entry that it allows.

  void ask_peers();
  void receive(ValidatorId from, const ClockReport& report);
  ClockEvidence& evidence() { return evidence_; }

 private:
  using Offset = std::chrono::milliseconds;  // Of a Unix time from the loop's own.
  struct Report {
    Offset offset;
    Instant heard_at;
  };

  Offset offset_of(uint64_t unix_time_ms) const;
  uint64_t time_at(Offset offset) const;
  uint64_t own_time_ms() const;
  uint64_t reported_time_ms() const;  // By a majority of the voters lately, or 0.
  uint64_t time_ms() const;

  Context& context_;
  ClockEvidence evidence_;
  Offset offset_ = offset_of(0);
  std::map<ValidatorId, Report> peers_;
  Instant ask_at_ = Instant::min();
};

}  // namespace pledger::validator
