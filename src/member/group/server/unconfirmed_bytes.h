// Bounds what one link has under way by what its peer has lately confirmed.
//
// The *window* is as many bytes as were confirmed in the last round trip and a quarter of a second.
// On a link that is full, whatever is sent next therefore waits about that quarter. On any other,
// the window grows with each confirmation. No I/O.
#pragma once

#include <deque>

#include "base/loop.h"

namespace pledger::group {

class UnconfirmedBytes {
 public:
  void on_sent(uint64_t cell, size_t bytes, Instant now);
  void on_confirmed(uint64_t through_cell, Instant now);

  size_t count() const { return sent_bytes_ - confirmed_bytes_; }
  size_t window() const;

 private:
  struct Mark {
    uint64_t cell = 0;
    uint64_t bytes_through = 0;
    Instant at;
  };

  uint64_t sent_bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;
  std::deque<Mark> sent_;
  std::deque<Mark> confirmed_;  // Within the window's span, with the bytes before each.
  // The least of this minute and of the last, so that a queue does not pass for distance.
  Duration round_trip_ = Duration::max();
  Duration earlier_round_trip_ = Duration::max();
  Instant minute_ends_at_ = Instant::min();
};

}  // namespace pledger::group
