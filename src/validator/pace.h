#pragma once

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// Spaces out pieces of work by how long they take to finish. When anything on their way is
// overloaded they take longer, so fewer and larger ones are made, and their fixed costs fall.
// The gap is an average: after a lull, `burst` pieces may start together.
class Pace {
 public:
  Pace(Duration shortest, Duration longest, int burst)
      : shortest_(shortest), longest_(longest), burst_(burst) {}

  Instant next() const { return paid_until_ - (burst_ - 1) * gap(); }
  void started(Instant now) { paid_until_ = std::max(paid_until_, now) + gap(); }
  void finished_after(Duration latency) { latency_.add(latency); }

 private:
  Duration gap() const { return std::clamp(latency_.get() / 2, shortest_, longest_); }

  Duration shortest_;
  Duration longest_;
  int burst_;
  Instant paid_until_;
  TypicalTime latency_;
};

// Every validator pays for each body and each broadcast of the leader, whatever its size. These
// keep that within Policy::cores_for_overhead.
Pace pace_of_batches(const Context& context);
Pace pace_of_entries();
Duration broadcast_gap_per_voter(const Context& context);

}  // namespace pledger::validator
