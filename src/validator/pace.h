#pragma once

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// Spaces out pieces of work by how long they take to finish. When anything on their way is
// overloaded they take longer, so fewer and larger ones are made, and their fixed costs fall.
class Pace {
 public:
  Pace(Duration shortest, Duration longest) : shortest_(shortest), longest_(longest) {}

  Instant next() const { return last_ + std::clamp(latency_.get() / 2, shortest_, longest_); }
  void started(Instant now) { last_ = now; }
  void finished_after(Duration latency) { latency_.add(latency); }

 private:
  Duration shortest_;
  Duration longest_;
  Instant last_;
  TypicalTime latency_;
};

// Every validator pays for each body and each entry, whatever its size. These keep that within
// Policy::cores_for_overhead.
Pace pace_of_batches(const Context& context);
Pace pace_of_entries(const Context& context);

}  // namespace pledger::validator
