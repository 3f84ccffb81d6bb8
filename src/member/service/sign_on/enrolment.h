// Those whom the provider vouches for are clerks like any other, so that approvals, consents,
// duties and restores need no second kind. Only their roles and their credential come from
// elsewhere.
//
// One person is one clerk. A sign-in on the page ties each of her ids to that clerk, and an access
// token is hers if it has one of those. A token with no such tie never approves. It is refused
// if it may be a person's second face: if it shows a person, or has an approver's groups and does
// not show a program. See journal/bugs/CLERK-1-one-person-was-two-clerks.md.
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
  struct Known {
    std::string credential;      // Of the clerk that it is, or would be.
    bool has_signed_in = false;  // On the page, before now.
    bool is_enrolled = false;    // It has been a clerk.
    // Other clerks that release 0.7 made of the same person, each with its credential.
    std::map<std::string, std::string> twins{};
  };

  Result<Known> look_up(const Settings& settings, const Identity& identity) const;
  Result<> tie(const Settings& settings, const Identity& identity, const Known& known,
               const std::string& name, SecurityEvent occasion);
  Result<> save(const Clerk& clerk, const Result<>& may_gain, SecurityEvent occasion);

  wallet::Store& store_;
  Staff& staff_;
  Sessions& sessions_;
  AuditTrail& trail_;
};

}  // namespace pledger::service::sign_on
