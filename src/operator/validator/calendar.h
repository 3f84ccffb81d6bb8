// The date and time that a validator reports to the others.
#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger::validator {

// The ledger's time follows a majority's calendars and never goes back, and one bad time server can
// move all of those at once. So when the machine's calendar jumps, this one runs on by the steady
// clock. It follows the jump once that has lasted for as long as it is large, or for
// `longest_doubt`, so a false jump moves the ledger by no more than it lasted. A restart takes the
// machine's calendar as it is, which is how an operator confirms a jump. Used from one loop.
class Calendar {
 public:
  Calendar(const Loop& loop, Duration longest_doubt);

  uint64_t unix_time_ms() const;
  // How far the machine's calendar is ahead of this one, or behind if negative.
  int64_t doubted_jump_ms() const;

  // A jump is followed at once if it only corrects a time that the other validators show to be
  // wrong. `majority_time_ms` is 0 while it is not known.
  void tick(uint64_t majority_time_ms, uint64_t sealed_time_ms);

 private:
  struct Jump {
    int64_t offset_ms = 0;
    Instant doubted_until;
  };

  int64_t steady_ms() const;
  int64_t machines_offset_ms() const;  // Of its calendar from the steady clock.
  int64_t lead_ms(int64_t offset_ms, uint64_t time_ms) const;
  Duration doubt_of(int64_t jump_ms, uint64_t sealed_time_ms) const;
  bool is_correction(int64_t offset_ms, uint64_t majority_time_ms, uint64_t sealed_time_ms) const;

  const Loop& loop_;
  const Duration longest_doubt_;
  int64_t offset_ms_ = machines_offset_ms();
  int64_t offset_before_ms_ = offset_ms_;  // The last jump that it followed.
  std::optional<Jump> jump_;
};

}  // namespace pledger::validator
