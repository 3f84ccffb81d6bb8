#include "service/clerks/warrant.h"

#include "crypto/hash.h"

namespace pledger::service {

Warrant Warrant::of(const Clerk& clerk, Role role) {
  return {clerk.name, role,
          crypto::hash<decltype(credentials)>("pledger.warrant", clerk.password_hash, clerk.token)};
}

bool Warrant::holds(const Staff& staff) const {
  const Clerk* now = staff.find(clerk);
  return now != nullptr && now->can_act_as(role) && of(*now, role) == *this;
}

}  // namespace pledger::service
