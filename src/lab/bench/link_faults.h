// What goes wrong between regions during a run.
#pragma once

#include "bench/placement.h"
#include "regions/link.h"

namespace pledger::bench {

// Times are seconds from the start. A fault with no end lasts until the last request has been
// entered, and a little longer, so that every request still gets an answer to check.
struct LinkFaults {
  // Nothing passes between these regions and the rest, and nobody is told. Their processes run on.
  std::vector<std::string> lost;
  std::optional<double> lose_at_s;
  std::optional<double> return_at_s;
  bool spares_wallets = false;  // Wallets still reach the relays of both sides.

  // The links between this region and `degraded_to`, or all others, are slow and lose packets.
  std::string degraded;
  std::vector<std::string> degraded_to;
  std::optional<double> degrade_at_s;
  std::optional<double> mend_at_s;
  double slowdown = 2;
  double loss_percent = 0.5;  // Each way.
};

class LinkSchedule {
 public:
  static Result<LinkSchedule> make(const regions::World& world, const LinkFaults& faults,
                                   double last_request_s);

  // The times at which some link changes, in order.
  std::vector<double> changes_s() const;
  regions::Conditions at(double time_s, RegionId from, RegionId to) const;

 private:
  struct Spell {
    double from_s = 0;
    double until_s = 0;
    std::vector<RegionId> one_side;
    std::vector<RegionId> other_side;

    bool covers(double time_s, RegionId from, RegionId to) const;
  };

  regions::World world_;
  LinkFaults faults_;
  Spell loss_;
  Spell degradation_;
};

}  // namespace pledger::bench
