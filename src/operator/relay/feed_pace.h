// The pace that a relay publishes, so that the feed shrinks until it fits the relay's link.
#pragma once

#include "fanout/reply_pacer.h"
#include "protocol/pace_setter.h"

namespace pledger::relay {

// The demand is the newest seals that wallets ask for. Wallets that are catching up get the time
// that is left, and slow nobody. For the feed's loop.
class FeedPace {
 public:
  // Without the link's rate, the pace is always zero.
  FeedPace(const fanout::ReplyPacer& replies, std::optional<double> link_bytes_per_s);

  Duration get(Instant now);

 private:
  const fanout::ReplyPacer& replies_;
  const std::optional<double> link_bytes_per_s_;
  protocol::PaceSetter setter_;
  Instant counted_at_;
  uint64_t scan_bytes_ = 0;  // Wanted until then.
  uint64_t detail_bytes_ = 0;
  double usual_details_for_scans_;
};

}  // namespace pledger::relay
