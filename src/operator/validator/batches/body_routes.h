#pragma once

#include "validator/batches/body_exchange.h"
#include "validator/batches/regions.h"

namespace pledger::validator {

// The ways by which one body reaches everyone.
struct Route {
  // Each of these lists starts with a courier, which passes the body on to the rest.
  using Leg = ledger::ValidatorIds;

  std::optional<ValidatorId> leader;  // If it gets the body from the sender.
  std::vector<Leg> legs_by_leader;
  std::vector<Leg> legs;
  ledger::ValidatorIds direct;
};

// Chooses the ways of this validator's bodies. Its own region gets a copy each, and every other
// region gets one, through a courier there. In the leader's region the leader gets that copy, so no
// courier stands between a body and its entry. See journal/each-body-crosses-once.md.
//
// It keeps its couriers until a follower says that a body was late. If the next courier of that
// region is late too, the link is at fault or somebody lies, and for a while a second copy goes by
// way of the leader, as the entries do.
class BodyRoutes {
 public:
  BodyRoutes(const Context& context, const BodyExchange& exchange)
      : context_(context), exchange_(exchange), couriers_(context.id_limit()) {}

  Route choose(std::optional<ValidatorId> leader);
  // A body that was sent by this courier at that time came late.
  void was_late(ValidatorId courier, Instant sent_at);

 private:
  // All validators of a region have the same last three.
  struct Record {
    Instant late_at = Instant::min();
    Instant doubted_until;  // Until then, lateness is not put down to one courier.
    Instant doubled_until;
    Duration doubled_for{};
  };

  void add_region(const Region& region, Route& route) const;
  Route::Leg leg_to(const Region& region, std::optional<ValidatorId> leader,
                    std::optional<ValidatorId> not_by = {}) const;
  bool can_carry(ValidatorId peer) const;
  bool is_quicker_by(ValidatorId leader, ValidatorId courier) const;

  const Context& context_;
  const BodyExchange& exchange_;
  std::vector<Record> couriers_;
  std::vector<Region> regions_;
  ledger::SharedSet measured_set_;
  Instant measure_at_;
};

}  // namespace pledger::validator
