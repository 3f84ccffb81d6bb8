#pragma once

#include <map>

#include "validator/context.h"

namespace pledger::validator {

// The latest date that a follower takes on an entry. The ledger's time never goes back, so one
// entry that is dated ahead would end every period and expire every act for good.
//
// The limit runs on from the latest time that this validator has had reason to believe. So a clock
// that is slow, or is set back, keeps it from nothing that a majority would take.
class DateLimit {
 public:
  explicit DateLimit(const Context& context) : context_(context) {
    reached(context.threads.loop.unix_time_ms());
  }

  // By its own clock, a fetched seal, or what its disk held when it was opened. Later entries must
  // not count, or a leader could move the limit ahead in small steps.
  void reached(uint64_t unix_time_ms);
  bool allows(uint64_t unix_time_ms) const;

  void ask_peers();  // It goes by what a majority of the voters answer.
  void receive(ValidatorId from, const ClockReport& report);

 private:
  using Offset = std::chrono::milliseconds;  // Of a Unix time from the loop's own.

  Offset offset_of(uint64_t unix_time_ms) const;
  uint64_t time_ms() const;

  const Context& context_;
  Offset offset_ = Offset::min();
  std::map<ValidatorId, Offset> peers_;
  Instant ask_at_ = Instant::min();
};

}  // namespace pledger::validator
