// Those whom the provider vouches for are clerks like any other, so that approvals, consents,
// duties and restores need no second kind. Only their roles and their credential come from
// elsewhere.
#pragma once

#include "service/clerks/audit_trail.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"
#include "service/sign_on/tokens.h"

namespace pledger::service::sign_on {

// With only those of its roles that `granted` has too.
Clerk narrowed(Clerk clerk, const std::vector<Role>& granted);

// Used from the wallet's loop.
class Enrolment {
 public:
  Enrolment(wallet::Store& store, Staff& staff, Sessions& sessions, AuditTrail& trail)
      : store_(store), staff_(staff), sessions_(sessions), trail_(trail) {}

  // The name that this person has here, or would get. It is theirs for good, whatever the provider
  // calls them later, so that nobody approves their own request under a second name.
  Result<std::string> name_of(const Settings& settings, const Identity& identity) const;
  // Adds the clerk or brings its roles up to date, and gives it with the roles that count now.
  // `may_gain` is the error if that would give it a role. `occasion` says where the call came from.
  Result<Clerk> admit(const Settings& settings, const Identity& identity, const Result<>& may_gain,
                      SecurityEvent occasion);
  // In these two, `occasion` names the administrator. Roles come back at the next sign-in, as the
  // settings then give them.
  Result<> end_all_roles(SecurityEvent occasion);
  Result<> remove_all(SecurityEvent occasion);

 private:
  Result<> save(const Clerk& clerk, const Result<>& may_gain, SecurityEvent occasion);

  wallet::Store& store_;
  Staff& staff_;
  Sessions& sessions_;
  AuditTrail& trail_;
};

}  // namespace pledger::service::sign_on
