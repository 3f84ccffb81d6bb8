// How far away each relay is.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "wallet/link/transport.h"

namespace pledger::wallet {

// It measures all of a transport's sources at once, which costs a relay far less than a ping over a
// new connection does. The result says only which are worth trying: a balancer can stand near, with
// its relay far behind it. Used from one loop.
class Distances {
 public:
  // `on_measured` runs a moment after each result, when those that are as near have come too.
  Distances(Loop& loop, Transport& transport, Task on_measured);

  // For relays that were down. It does nothing if the last try was a short while ago.
  void measure_the_unknown();

  // How much farther a source is than the nearest of its kind, in whole steps of kAsNear. The
  // routes are one kind, and the relays that serve only the feed are the other. One that has not
  // answered is farther than any that has. With nothing known, all are equally near.
  Duration detour_of(uint32_t source) const;

 private:
  bool is_for_feed(uint32_t source) const { return source >= transport_.routes(); }
  void on_result(uint32_t source, Duration round_trip);

  Loop& loop_;
  Transport& transport_;
  Task on_measured_;
  std::vector<std::optional<Duration>> round_trips_;  // By source.
  std::array<std::optional<Duration>, 2> nearest_;    // By whether they are for the feed.
  Instant next_try_ = Instant::min();
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
