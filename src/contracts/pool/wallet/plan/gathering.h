// How long single requests wait for each other before they are planned.
#pragma once

#include "contracts/pool/wallet/plan/backlog.h"
#include "contracts/pool/wallet/plan/demand.h"
#include "contracts/pool/wallet/plan/stock.h"

namespace pledger::wallet::plan {

// Requests that come close together wait a moment, so that they can share a proof. A sudden rush
// that is about to use up a side waits until it pauses: planned bit by bit, its first requests
// would take and cut the pieces that the last ones need.
class Gathering {
 public:
  explicit Gathering(bool can_share) : can_share_(can_share) {}

  void add(const Want& want);
  // Zero when it is time to plan what has gathered.
  Duration time_left(Instant now, const Stock& stock, const Demand& demand);

 private:
  // Arrivals with no long gap between them.
  struct Spell {
    Instant first;
    Instant last;
    double earlier = 0;  // How many requests had come lately when it began.
    size_t count = 0;
    BySide<double> cents;
  };

  void extend_spell(Instant now, const Demand& demand);
  bool is_rushing(Instant now, const Stock& stock) const;

  bool can_share_;
  Wave arrivals_;  // Since the last call of `time_left`.
  Spell spell_;
  bool is_waiting_ = false;
};

}  // namespace pledger::wallet::plan
