#include "service/sign_on/enrolment.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "crypto/hash.h"

namespace pledger::service::sign_on {
namespace {

constexpr const char* kPersonsTable = "clerks_sign_on_persons.1";  // By credential. Never erased.

struct Person {
  std::string name;
  uint64_t roles_as_of_ms = 0;  // An older token does not change them.
};

std::string credential_of(const Settings& settings, const Identity& identity) {
  return std::string(kSignOnCredential) +
         to_hex(
             crypto::hash<TokenHash>("pledger.sign_on.person", settings.issuer, identity.subject));
}

}  // namespace

Clerk narrowed(Clerk clerk, const std::vector<Role>& granted) {
  std::erase_if(clerk.roles, [&](Role role) { return std::ranges::count(granted, role) == 0; });
  return clerk;
}

Result<std::string> Enrolment::name_of(const Settings& settings, const Identity& identity) const {
  const auto person =
      store_.get_as<Person>(kPersonsTable, encode(credential_of(settings, identity)));
  PLEDGER_TRY(person);
  if (*person) return (*person)->name;
  return normalise_clerk_name(identity.name).map_error([&](const Error& error) {
    return Error{"forbidden",
                 fmt::format("the provider's `{}` cannot be your name here, since {}. Ask an "
                             "administrator to choose another claim",
                             settings.name_claim, error.message)};
  });
}

Result<Clerk> Enrolment::admit(const Settings& settings, const Identity& identity,
                               const Result<>& may_gain, SecurityEvent occasion) {
  const Result<std::string> name = name_of(settings, identity);
  PLEDGER_TRY(name);
  const Clerk stated{*name, identity.roles, credential_of(settings, identity)};
  if (stated.may(Role::approve) && settings.needs_second_factor() && !identity.has_second_factor) {
    return fail("forbidden",
                "approvers must show a second factor at the identity provider: sign "
                "out there, and sign in again with one");
  }
  const Clerk* held = staff_.find(*name);
  if (*name == kFirstAdministrator ||
      (held != nullptr && held->password_hash != stated.password_hash)) {
    return fail("forbidden",
                fmt::format("another clerk has the name {}: ask an administrator", *name));
  }
  const Bytes key = encode(stated.password_hash);
  const auto person = store_.get_as<Person>(kPersonsTable, key);
  PLEDGER_TRY(person);
  const bool is_news = identity.issued_ms >= person->value_or(Person()).roles_as_of_ms;
  if (is_news && stated.roles != (held != nullptr ? held->roles : std::vector<Role>())) {
    PLEDGER_TRY(save(stated, may_gain, std::move(occasion)));
    store_.put(kPersonsTable, key, encode(Person{*name, identity.issued_ms}));
  }
  Clerk clerk = narrowed(staff_.copy_of(*name).value_or(Clerk()), identity.roles);
  if (!clerk.roles.empty()) return clerk;
  return fail("forbidden", fmt::format("none of the groups in the provider's claim `{}` has a role "
                                       "here: ask an administrator",
                                       settings.groups_claim));
}

Result<> Enrolment::save(const Clerk& clerk, const Result<>& may_gain, SecurityEvent occasion) {
  const std::optional<Clerk> before = staff_.copy_of(clerk.name);
  const bool gains = !std::ranges::includes(before.value_or(Clerk()).roles, clerk.roles);
  if (gains) PLEDGER_TRY(may_gain);
  PLEDGER_TRY(before ? staff_.update(clerk) : staff_.add(clerk));
  // An older session may have had no second factor, so it must not get the new roles.
  if (gains || clerk.roles.empty()) sessions_.end_all_of(clerk.name, "your groups have changed");
  occasion.type = before ? EventType::clerk_changed : EventType::clerk_added;
  occasion.clerk = occasion.subject = clerk.name;
  occasion.roles.emplace();
  for (const Role role : clerk.roles) occasion.roles->emplace_back(to_string(role));
  std::string action = fmt::format("got the roles ({}) from the identity provider",
                                   fmt::join(*occasion.roles, ", "));
  trail_.add(std::move(occasion), std::move(action));
  return {};
}

Result<> Enrolment::end_all_roles(SecurityEvent occasion) {
  occasion.type = EventType::clerk_changed;
  occasion.roles.emplace();
  for (auto [name, clerk] : Staff::ByName(staff_.all())) {
    if (!clerk.signs_on() || clerk.roles.empty()) continue;
    clerk.roles.clear();
    PLEDGER_TRY(staff_.update(clerk));
    occasion.subject = name;
    trail_.add(occasion, "ended the roles that the earlier sign-on had given to " + name);
  }
  return {};
}

Result<> Enrolment::remove_all(SecurityEvent occasion) {
  occasion.type = EventType::clerk_removed;
  for (const auto& [name, clerk] : Staff::ByName(staff_.all())) {
    if (!clerk.signs_on()) continue;
    PLEDGER_TRY(staff_.remove(name));
    sessions_.end_all_of(name, "sign-on was switched off");
    occasion.subject = name;
    trail_.add(occasion, std::string(AuditTrail::kRemoved) + name);
  }
  return {};
}

}  // namespace pledger::service::sign_on
