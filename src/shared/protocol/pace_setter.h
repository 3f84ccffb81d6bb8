// How a server turns its load into the pace that it publishes.
#pragma once

#include "protocol/pace.h"

namespace pledger::protocol {

// A load is demand divided by capacity. The pace is a fixed, steeply rising function of the recent
// average load. Since nothing else is stored, servers under one load publish one pace without
// talking to each other, and the pace is zero again soon after the load falls.
class PaceSetter {
 public:
  struct Curve {
    double free_load = 0;  // Up to this, the pace is zero.
    double full_load = 0;  // At this, it is the slowest.
    // A load that is too high by a whole capacity multiplies the pace by e in this time. A change
    // of pace reaches the server only a proof later, so one that is too quick makes the load swing.
    Duration response_time{};
  };

  explicit PaceSetter(const Curve& curve) : curve_(curve), load_(curve.free_load) {}

  // The load has been `load` for the last `span`.
  void add(double load, Duration span);
  Duration pace() const;

 private:
  Curve curve_;
  double load_;
};

// A validator's pace is the sum of two parts. The first follows the use of its verifiers, and acts
// before any queue forms. The second corrects that while work waits or is refused.
// It is here, and not with the validator, so that the models of wallets run it too.
class ValidatorPace {
 public:
  // What the verifiers are doing as a call arrives. Calls come at random moments, so the share
  // averages to the demand, times the time that a proof really takes, divided by the cores.
  struct Verifiers {
    double share_in_use = 0;
    Duration backlog{};
  };

  ValidatorPace();

  void on_call(Instant now, const Verifiers& verifiers);
  // A transaction was judged, or was answered `busy`. The latter shows any other bottleneck too.
  void on_judged() { ++sample_.judged; }
  void on_refused() { ++sample_.refused; }

  Duration pace() const;

 private:
  struct Sample {
    Instant since;
    double calls = 0;
    double shares_in_use = 0;
    Duration backlogs{};
    double judged = 0;
    double refused = 0;
  };

  Sample sample_;
  double use_ = 0;
  PaceSetter correction_;
};

}  // namespace pledger::protocol
