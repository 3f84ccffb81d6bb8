#include "service/sign_on/enrolment.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "crypto/hash.h"

namespace pledger::service::sign_on {
namespace {

constexpr const char* kPersonsTable = "clerks_sign_on_persons.1";  // By credential. Never erased.
constexpr const char* kTiesTable = "clerks_sign_on_ties.1";  // By an id, in a credential's form.

struct Person {
  std::string name;
  uint64_t roles_as_of_ms = 0;  // An older token does not change them.
};

struct Tie {
  std::string credential;
  bool is_from_sign_in = false;
};

std::string credential_of(const Settings& settings, const std::string& id) {
  return std::string(kSignOnCredential) +
         to_hex(crypto::hash<TokenHash>("pledger.sign_on.person", settings.issuer, id));
}

std::vector<std::string> ids_in(const Settings& settings, const Identity& identity) {
  std::vector ids{credential_of(settings, identity.subject)};
  if (!identity.person.empty()) ids.insert(ids.begin(), credential_of(settings, identity.person));
  return ids;
}

// The roles of an access token that is tied to nobody.
Result<std::vector<Role>> roles_with_no_tie(const Identity& identity, bool is_enrolled) {
  std::set<Role> roles(identity.roles.begin(), identity.roles.end());
  const bool would_approve = roles.erase(Role::approve) > 0;
  if (would_approve) roles.insert(Role::view);
  // A person whom release 0.7 enrolled by her token keeps that clerk until she signs in.
  const bool is_new_person = identity.holder == Identity::Holder::person && !is_enrolled;
  if (identity.holder == Identity::Holder::program || (!would_approve && !is_new_person))
    return std::vector(roles.begin(), roles.end());
  return fail("forbidden",
              "the wallet cannot tell which person holds this token: sign in once on its page. "
              "Both of your tokens must have the same `sub`, `oid` or `uid`, and Entra ID needs "
              "the scope `profile` for that. A program gets no group that approves");
}

}  // namespace

Clerk narrowed(Clerk clerk, const std::vector<Role>& granted) {
  std::erase_if(clerk.roles, [&](Role role) { return std::ranges::count(granted, role) == 0; });
  return clerk;
}

Result<Enrolment::Known> Enrolment::look_up(const Settings& settings,
                                            const Identity& identity) const {
  Known known{credential_of(settings, identity.subject)};
  std::vector<std::string> candidates{known.credential};
  for (const std::string& id : ids_in(settings, identity)) {
    const auto tie = store_.get_as<Tie>(kTiesTable, encode(id));
    PLEDGER_TRY(tie);
    if (!*tie) continue;
    const bool decides = (*tie)->is_from_sign_in && !std::exchange(known.has_signed_in, true);
    candidates.insert(decides ? candidates.begin() : candidates.end(), (*tie)->credential);
  }
  if (known.has_signed_in) known.credential = candidates.front();
  for (const std::string& candidate : candidates) {
    const auto person = store_.get_as<Person>(kPersonsTable, encode(candidate));
    PLEDGER_TRY(person);
    if (!*person) continue;
    if (!std::exchange(known.is_enrolled, true)) known.credential = candidate;
    if (candidate != known.credential) known.twins.emplace((*person)->name, candidate);
  }
  return known;
}

// An access token's `sub` may be a login, which passes to others, so only a sign-in's is tied.
Result<> Enrolment::tie(const Settings& settings, const Identity& identity, const Known& known,
                        const std::string& name, SecurityEvent occasion) {
  const bool signs_in = identity.holder == Identity::Holder::signs_in;
  std::vector<std::string> ids = ids_in(settings, identity);
  if (!signs_in) ids.resize(known.has_signed_in ? 0 : ids.size() - 1);
  for (const std::string& id : ids) {
    const Bytes row = encode(Tie{known.credential, signs_in});
    if (store_.get(kTiesTable, encode(id)) != row) store_.put(kTiesTable, encode(id), row);
  }
  occasion.type = EventType::clerk_removed;
  occasion.clerk = name;
  for (const auto& [twin, credential] : known.twins) {
    if (twin == name) continue;
    staff_.note_one_person(twin, name);
    const Clerk* held = staff_.find(twin);
    if (held == nullptr || held->password_hash != credential) continue;
    PLEDGER_TRY(staff_.remove(twin));
    sessions_.end_all_of(twin, "you are the clerk " + name);
    occasion.subject = twin;
    trail_.add(occasion, std::string(AuditTrail::kRemoved) + twin);
  }
  return {};
}

Result<std::string> Enrolment::name_of(const Settings& settings, const Identity& identity) const {
  const auto person = look_up(settings, identity).and_then([&](const Known& known) {
    return store_.get_as<Person>(kPersonsTable, encode(known.credential));
  });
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
  const Result<Known> known = look_up(settings, identity);
  PLEDGER_TRY(known);
  const bool is_tied = identity.holder == Identity::Holder::signs_in || known->has_signed_in;
  const auto roles = is_tied ? identity.roles : roles_with_no_tie(identity, known->is_enrolled);
  PLEDGER_TRY(roles);
  const Clerk stated{*name, *roles, known->credential};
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
    PLEDGER_TRY(save(stated, may_gain, occasion));
    store_.put(kPersonsTable, key, encode(Person{*name, identity.issued_ms}));
  }
  Clerk clerk = narrowed(staff_.copy_of(*name).value_or(Clerk()), *roles);
  if (!clerk.roles.empty())
    return tie(settings, identity, *known, *name, std::move(occasion)).map([&] { return clerk; });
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
