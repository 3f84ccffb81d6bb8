// The messages by which a body crosses to each region once. See Spreader.
#pragma once

#include "validator/batches/batch.h"

namespace pledger::validator {

struct Receivers {
  ledger::ValidatorIds ids;
  PairTags tags;  // Those of each receiver's BodyCopy, one receiver after the other.
};

// A body that its receiver, a courier, should check and pass on.
struct Parcel {
  BodyCopy copy;
  Receivers receivers;  // Each gets a copy.
  // The first of each gets a parcel for the rest. Only a leader is asked for this.
  std::vector<Receivers> onward;
};

// To a body's origin: an entry named it, and `waiter` had to ask for it.
struct BodyWasLate {
  BodyId id;
  ValidatorId waiter = 0;
};

Receivers receivers_of(const SignedBody& body, std::span<const ValidatorId> ids);
// Whether it names each validator once at most, with as many tags as its body needs. So a parcel
// costs no more than a copy for everyone.
bool is_well_addressed(const Parcel& parcel, size_t id_limit);

// These two are for a parcel that is well addressed, or for what `receivers_of` made.
BodyCopy copy_for(const Receivers& receivers, size_t place, const BodyId& id, SharedBody body);
Parcel parcel_for_first(const Receivers& receivers, const BodyId& id, SharedBody body);

}  // namespace pledger::validator
