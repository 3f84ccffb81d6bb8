// Whether a leader that is slow should hand over, and to whom.
//
// A slow leader holds trials, in which it and one rival each measure their latency. It hands over
// to a rival that is far quicker several times in a row, so where every node is as slow nothing
// moves.
#pragma once

#include "order/latency_probe.h"
#include "order/progress.h"

namespace pledger::order {

class Succession {
 public:
  Succession(Local& local, bool was_appointed, Instant now);

  // Call it at each heartbeat. `is_slow` is only a hint that a trial is worth its messages.
  void advance(bool is_slow, const Peers& peers, Instant now);
  void on_pong(const Sender& from, const Pong& pong, Instant now);
  void on_score(const Sender& from, const Score& score);

  std::optional<NodeId> successor() const;

 private:
  void begin_trial(const Peers& peers, Instant now);
  void end_trial(Instant now);

  Local& local_;
  uint64_t trials_ = 0;
  std::optional<LatencyProbe> own_;  // During a trial.
  std::optional<Duration> rivals_;
  NodeId rival_ = 0;
  unsigned losses_ = 0;                   // In a row, to `rival_`.
  std::optional<uint64_t> blamed_write_;  // The write whose slowness lost the last trial.
  Instant began_at_;
  Instant next_trial_at_;
  Instant lost_at_;
  Instant probation_until_;
};

}  // namespace pledger::order
