// The round trips between validators. Every choice and timeout that depends on distance reads them
// here, so nobody configures a map.
#pragma once

#include <deque>

#include "validator/messages.h"
#include "validator/recent_least.h"

namespace pledger::validator {

// Pings the peers in turn. Each answer comes with that peer's own measurements, so every validator
// knows every pair. They are hints: a false one costs time, and never a right answer.
//
// No figure changes but in `tick`, `receive` and `avoid`, so a caller may sort by one, or ask
// twice.
class Distances {
 public:
  // Nothing beyond this is waited for, and no two places are farther apart.
  static constexpr Duration kLongest = std::chrono::seconds(3);
  static constexpr Duration kQueueOfFullLink = std::chrono::milliseconds(40);

  Distances(const Loop& loop, ValidatorId self, size_t id_limit, const crypto::Key& secret)
      : loop_(loop), self_(self), secret_(secret), peers_(id_limit) {}

  // The least of the last few round trips, which leaves out queues. None if the peer is silent.
  std::optional<Duration> to(ValidatorId peer) const;
  // The least of a longer time, for a link whose queue never drains. It is kLongest at first.
  Duration without_queues(ValidatorId peer) const {
    return std::min(peers_[peer].unqueued.get(), kLongest);
  }
  // The longer of what the two ends report, so that one cannot pass for nearer than it is.
  std::optional<Duration> between(ValidatorId one, ValidatorId other) const;
  // Those of `peers` that are about as near as the nearest, in their order.
  std::vector<ValidatorId> nearest(std::vector<ValidatorId> peers) const;
  // To the nearest majority of `voters`, or to all that answer if those are fewer.
  Duration to_majority(std::span<const ValidatorId> voters) const;
  // By how much a usual round trip exceeds the least. Where that is much, even the least has
  // queues.
  Duration jitter() const;
  // How long pings have lately waited in queues, to the quarter of the peers where that is longest.
  // So a full link to one region shows, and one slow peer among many does not.
  Duration queue() const { return queue_; }
  bool are_links_full() const { return queue_ >= kQueueOfFullLink; }
  // Lost packets raise `queue` too, since pings wait while those are sent again. But some pings
  // then pass at once, and the others wait only so long. This is true where that is ruled out.
  bool is_queue_certain() const { return is_queue_certain_; }
  // The last round trip, queues included. It is long for a peer that has not answered.
  Duration expected(ValidatorId peer) const;
  // Makes `expected` long, until that peer answers another ping.
  void avoid(ValidatorId peer) { peers_[peer].is_avoided = true; }
  // Whether it answers, and says that it takes calls. A validator of release 0.6 does not say.
  bool is_serving(ValidatorId id) const;

  // Call it at each tick, and send these.
  std::vector<std::pair<ValidatorId, Ping>> tick(std::span<const ValidatorId> reachable,
                                                 bool is_serving);
  DistanceReport report() const;
  void receive(ValidatorId from, const Pong& pong);
  void receive(ValidatorId from, DistanceReport report);

 private:
  struct Sent {
    uint64_t serial = 0;
    Instant at;
  };

  struct Peer {
    std::deque<Duration> round_trips;  // The newest last.
    std::deque<Sent> unanswered;       // Likewise.
    RecentLeast unqueued{std::chrono::seconds(10)};
    std::optional<Instant> pinged_at;
    bool is_avoided = false;
    DistanceReport report;

    std::vector<Duration> last_few() const;
  };

  Duration overdue(const Peer& peer) const;
  Duration measure_queue() const;
  Duration measure_standing_queue() const;
  Duration gap_for(const Peer& peer) const;
  std::optional<Duration> reported(ValidatorId by, ValidatorId of) const;
  Ping ping(Peer& peer);

  const Loop& loop_;
  const ValidatorId self_;
  const crypto::Key& secret_;
  uint64_t pings_ = 0;
  std::vector<Peer> peers_;
  Instant ticked_at_;
  Duration queue_{};
  bool is_queue_certain_ = false;
  bool is_serving_ = false;
};

}  // namespace pledger::validator
