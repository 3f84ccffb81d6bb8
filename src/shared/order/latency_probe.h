// Measures how quickly this node could commit if it led: the slower of a round trip to a trusted
// majority and a sync of its own disk, plus its usual waits for a CPU. One round trip would miss
// those, since it begins while the node is running.
#pragma once

#include <set>

#include "order/local.h"

namespace pledger::order {

class LatencyProbe {
 public:
  // Pings every voter.
  LatencyProbe(Local& local, uint64_t trial, Instant now);

  void on_pong(const Sender& from, const Pong& pong, Instant now);
  // Nothing until a majority has answered.
  std::optional<Duration> result() const { return result_; }

 private:
  const Local& local_;
  uint64_t trial_;
  Instant started_;
  std::set<NodeId> answered_;
  std::optional<Duration> result_;
};

}  // namespace pledger::order
