// What an administrator says of the party's identity provider. docs/integrators/sign-on.md says
// what each field means.
#pragma once

#include <map>

#include "document/reader.h"
#include "service/clerks/clerk.h"

namespace pledger::service::sign_on {

struct Settings {
  std::string issuer;
  std::string authority;  // In PEM. Empty for the system's.
  std::string client_id;
  std::string client_secret;
  std::vector<std::string> scopes;
  std::string name_claim;
  std::string groups_claim;
  std::map<std::string, std::vector<Role>> groups;
  std::vector<std::string> approvers_amr;
  std::vector<std::string> approvers_acr;
  std::string audience;  // Of programs' access tokens. Empty takes none.
  std::string token_groups_claim;
  // It lets a party try the provider before it depends on it. It is off by default, since those
  // passwords get round the provider's rules. Turn it on while moving over. See journal/sign-on.md.
  bool keep_passwords = false;

  bool needs_second_factor() const { return !approvers_amr.empty() || !approvers_acr.empty(); }
  bool maps_to(Role role) const;
  bool operator==(const Settings&) const = default;
};

// An absent secret is that of `current`, if it would go to the same client of the same provider.
Result<Settings> read_settings(document::Reader body, const Settings* current);
// Without the secret. `read_settings` takes it back.
document::Json to_json(const Settings& settings);
// All that decides who gets which role, for an approver to consent to. It is in ASCII, so that no
// letter passes for another.
std::string in_words(const Settings& settings);

// The scheme, host and port of an HTTPS address. Fails for any other, and for one that two parsers
// might read differently.
Result<std::string> origin_of(std::string_view url);

// The providers that a host's operator has listed. An entry is an issuer, or ends in `/*` for all
// that start with it.
struct ProviderList {
  std::vector<std::string> entries;

  Result<> check_issuer(std::string_view issuer) const;
  Result<> check_address(std::string_view url) const;  // It must be at the origin of an entry.
};

}  // namespace pledger::service::sign_on
