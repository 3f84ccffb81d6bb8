// A clerk's word may be used long after it was given, as a consent or a standing vote is.
#pragma once

#include "service/clerks/staff.h"

namespace pledger::service {

// Who gave a word, and by what right. It holds for as long as that clerk has the role and the same
// credentials. So it ends with a removal, does not pass to a namesake, and ends with a password or
// token that is replaced because it was stolen.
struct Warrant {
  std::string clerk;
  Role role = Role::view;
  Digest<struct CredentialsTag> credentials{};

  static Warrant of(const Clerk& clerk, Role role);
  bool holds(const Staff& staff) const;
  bool operator==(const Warrant&) const = default;
};

}  // namespace pledger::service
