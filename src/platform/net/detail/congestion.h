#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger::net {

// Chooses the congestion control of one long connection by whether it loses packets. CUBIC takes
// each loss for a full link, and at 0.5% carries a sixtieth of what BBR does. But BBR nearly stops
// for over 200 ms in every ten seconds, to measure the round trip, which on a sound link is the
// whole p99. So a connection uses BBR only while it loses packets. See journal/lossy-links.md.
//
// Any program may ask for BBR once its module is loaded. If the kernel refuses, nothing changes.
class CongestionChoice {
 public:
  // Call it before each write. It is cheap.
  void review(int socket, Instant now) {
    if (now >= review_at_) choose(socket, now);
  }
  bool is_lossy() const { return is_for_losses_.value_or(false); }

 private:
  void choose(int socket, Instant now);

  Instant review_at_;
  Instant lossy_until_;
  uint32_t retransmitted_ = 0;
  std::optional<bool> is_for_losses_;
};

}  // namespace pledger::net
