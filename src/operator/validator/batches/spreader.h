#pragma once

#include <deque>

#include "validator/batches/body_routes.h"

namespace pledger::validator {

// Sends bodies along their routes, and passes on the parcels of other regions.
//
// Nothing rests on a courier. It checks each body as any holder does before passing it on, and
// whoever lacks one that an entry names fetches it.
class Spreader {
 public:
  Spreader(Context& context, const BodyStore& bodies, BodyExchange& exchange, KnownLeader leader)
      : context_(context),
        bodies_(bodies),
        exchange_(exchange),
        leader_(std::move(leader)),
        routes_(context, exchange) {}

  enum class Leader : uint8_t { first, last };
  // Sends everyone these bodies, which are this validator's own or have been checked.
  void spread(std::span<const SignedBody> bodies, Leader when);
  // Another validator of this region will spread one of its own.
  void note_handed_over(const BodyId& id, ValidatorId to);

  void receive(ValidatorId from, Parcel parcel);
  void receive(ValidatorId from, const BodyWasLate& late);

 private:
  struct Sent {
    BodyId id;
    Instant at;
    std::vector<Route::Leg> legs;
    std::optional<ValidatorId> handed_to;
  };

  void send_to_leader(const SignedBody& body, const Route& route) const;
  void send_along(const Receivers& leg, const BodyId& id, const SharedBody& body) const;
  void pass_on(const Parcel& parcel) const;
  void remember(Sent sent);

  Context& context_;
  const BodyStore& bodies_;
  BodyExchange& exchange_;
  KnownLeader leader_;
  BodyRoutes routes_;
  std::deque<Sent> sent_;  // Lately, and oldest first.
  Lifetime lifetime_;
};

}  // namespace pledger::validator
