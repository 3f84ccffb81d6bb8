#include "service/clerks/clerk.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::service {
namespace {

constexpr std::array<std::string_view, kAllRoles.size()> kRoleNames = {
    "view", "enter", "approve", "administer", "settle", "audit"};
constexpr size_t kMaxNameBytes = 64;

}  // namespace

std::string_view to_string(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

Result<Role> parse_role(std::string_view text) {
  for (const Role role : kAllRoles) {
    if (text == to_string(role)) return role;
  }
  return fail("bad_request", "a role is one of view, enter, approve, administer, settle and audit");
}

Result<std::vector<Role>> parse_roles(const std::vector<std::string>& texts) {
  std::set<Role> roles;
  for (const std::string& text : texts) {
    const auto role = parse_role(text);
    PLEDGER_TRY(role);
    roles.insert(*role);
  }
  return std::vector(roles.begin(), roles.end());
}

std::string random_token() { return to_hex(crypto::random<TokenHash>()); }

std::string token_of(const notes::Seed& seed) {
  return to_hex(crypto::hash<TokenHash>("pledger.seed.token", seed.reveal()));
}

TokenHash hash_token(std::string_view token) {
  return crypto::hash<TokenHash>("pledger.token", as_bytes(token));
}

bool Clerk::may(Role role) const {
  return std::ranges::any_of(roles, [&](Role held) {
    return held == role || (role == Role::view && held != Role::administer && held != Role::audit);
  });
}

Result<std::string> normalise_clerk_name(std::string_view text) {
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view(".-_@").find(c) != std::string_view::npos;
  };
  if (text.empty() || text.size() > kMaxNameBytes || !absl::ascii_isalnum(text.front()) ||
      !std::ranges::all_of(text, is_allowed)) {
    return fail("bad_request",
                "a clerk's name has 1 to 64 characters: the letters a to z with no accents, digits "
                "and . - _ @. It starts with a letter or a digit");
  }
  return absl::AsciiStrToLower(std::string(text));
}

}  // namespace pledger::service
