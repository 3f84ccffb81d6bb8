// A person or program that may use a wallet, and what it may do.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "notes/keys.h"

namespace pledger::service {

enum class Role : uint8_t { view, enter, approve, administer, settle, audit };
constexpr Role last_value(Role) { return Role::audit; }
inline constexpr std::array kAllRoles = {Role::view,       Role::enter,  Role::approve,
                                         Role::administer, Role::settle, Role::audit};
// Those of a wallet's first administrator. Only a bank's payment hub needs to settle, and only a
// SIEM to audit.
inline constexpr std::array kFirstRoles = {Role::view, Role::enter, Role::approve,
                                           Role::administer};

std::string_view to_string(Role role);
Result<Role> parse_role(std::string_view text);
Result<std::vector<Role>> parse_roles(const std::vector<std::string>& texts);  // Sorted, each once.

using TokenHash = Digest<struct TokenHashTag>;

// A secret for a session or an API token. Only its hash is kept.
std::string random_token();
TokenHash hash_token(std::string_view token);

// The token of whoever holds the party's seed. Nothing on the ledger ends it, and it is good only
// for the calls that lead to a new key, which the seed allows anyway. No clerk can have that name.
std::string token_of(const notes::Seed& seed);
inline constexpr const char* kSeedsHolder = "(seed)";

// The clerk that a new wallet starts with, and that its operator can reset.
inline constexpr const char* kFirstAdministrator = "admin";

// In place of a password's hash, this and an id say whom the identity provider must vouch for. So
// whatever ends with a password, such as a consent or all access in a restore, ends with that too.
inline constexpr std::string_view kSignOnCredential = "$sign-on$";

struct Clerk {
  std::string name;
  std::vector<Role> roles;
  std::string password_hash;  // Empty for a program, which has only a token.
  std::optional<TokenHash> token;

  bool signs_on() const { return password_hash.starts_with(kSignOnCredential); }
  // A password, or a person at the provider. A restore sets both aside.
  bool has_credential() const {
    return !password_hash.empty() && password_hash != kSignOnCredential;
  }
  // Whoever may enter, approve or settle may also view. Administering and auditing give no other
  // right.
  bool may(Role role) const;
  // Whether the clerk has the role, and also a way to sign in.
  bool can_act_as(Role role) const { return may(role) && (token || has_credential()); }
};

// Lower case, so that no two clerks' names differ only in case.
Result<std::string> normalise_clerk_name(std::string_view text);

}  // namespace pledger::service
