#pragma once

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// How far a latency is above the least of the last few seconds. That part is time spent in queues,
// while the rest is distance.
class Queueing {
 public:
  void add(Duration latency);
  void tick(Instant now);
  Duration get() const;

 private:
  TypicalTime typical_;
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Instant window_end_;
};

// Says how far apart this validator's batches, and a leader's broadcasts, should be. Every
// validator pays for each of them whatever its size, so they get the CPU time that the ledger's
// records leave over. They also move apart while they meet queues on their way.
class Cadence {
 public:
  explicit Cadence(const Context& context) : context_(context) {}

  void tick(ledger::Position ledger_end);
  void batch_settled_after(Duration latency) { batches_.add(latency); }
  void entry_committed_after(Duration latency) { entries_.add(latency); }

  Duration batch_gap() const;
  Duration broadcast_gap_per_voter() const;
  // How many couriers share a turn, or 0 if origins should spread their own bodies.
  size_t couriers() const;
  Duration courier_wait() const;    // For more bodies, after the first.
  Duration longest_detour() const;  // The round trip beyond which a courier saves no time.

 private:
  Duration gap_without_couriers() const;
  double cores_for_overhead() const;
  Duration cost_of_record() const;

  const Context& context_;
  Queueing batches_;
  Queueing entries_;
  std::optional<std::pair<Instant, ledger::Position>> last_tick_;
  double records_per_s_ = 0;
};

}  // namespace pledger::validator
