#pragma once

#include <functional>
#include <limits>

#include "base/loop.h"
#include "order/types.h"

namespace pledger::order {

struct Config {
  NodeId self = 0;
  NodeId voters = 1;  // At the founding. `self` is among them unless it joined later.
  // The most disks that may be old at once, until the log says otherwise. For each set of voters it
  // is capped at the largest minority.
  NodeId old_disks = std::numeric_limits<NodeId>::max();

  // The timeouts are for nodes that are close together. See Core::set_round_trip.
  Duration heartbeat = std::chrono::milliseconds(50);
  // A leader that is silent for this long is replaced. Candidates then start one `turn` apart.
  Duration election_timeout = std::chrono::milliseconds(350);
  Duration turn = std::chrono::microseconds(500);
  // A leader that has kept up its heartbeats for this long is replaced as soon as one is overdue,
  // since an election takes less time than waiting to see. So that costs at most one election in
  // each such span. Leave it unset where a change of leader is expensive.
  std::optional<Duration> punctual_after = std::chrono::seconds(10);
  // Whether a slow leader compares itself with rivals, and hands over to one that is far quicker.
  bool holds_trials = true;
  // A leader that hears from no quorum for this long steps down.
  Duration step_down_timeout = std::chrono::milliseconds(600);
  // How long `Status::in_quorum` outlasts the last contact: enough to ride out an election.
  Duration quorum_timeout = std::chrono::milliseconds(1000);
  // A node whose log write, or whose host's work on commits, has made no progress for this long is
  // stuck. It counts in no margin, and leaves the lead to others.
  Duration stuck_after = std::chrono::seconds(3);
  // A start that another has superseded halts, until no leader has heard that one for this long.
  Duration halt_after_supersession = std::chrono::seconds(3);
  // Broadcasts are this far apart for each voter, which bounds the leader's work on messages.
  Duration pace_per_voter = std::chrono::microseconds(100);

  size_t max_append_bytes = size_t{256} * 1024;  // Passed by one entry at most.
  size_t max_in_flight = 4096;                   // Entries sent to a follower and not acknowledged.
  size_t max_uncommitted = 8192;                 // Past this, proposals are refused.
};

// Whether the bodies that a command names are durable on this disk. It must not call the core.
using HoldsBodies = std::function<bool(ByteView command)>;

}  // namespace pledger::order
