#include "service/clerks/warrant.h"

#include <algorithm>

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

Result<> check_rights_hold(const Staff& staff, const Clerk& clerk) {
  const auto holds = [&](Role role) { return Warrant::of(clerk, role).holds(staff); };
  if (clerk.name == kSeedsHolder || std::ranges::all_of(clerk.roles, holds)) return {};
  return fail("not_signed_in", "your access was changed while this call waited");
}

}  // namespace pledger::service
