// Checks a provider's signed tokens (RFC 7519), and reads who they stand for. All is thread-safe.
// Each refusal has the code `bad_credentials`, and says why.
#pragma once

#include "service/sign_on/settings.h"

namespace pledger::service::sign_on {

using Claims = document::Json;

std::string to_base64url(ByteView bytes);
bool looks_like_jwt(std::string_view token);

// A provider's public keys (RFC 7517).
class KeySet {
 public:
  static Result<KeySet> read(const document::Json& published);

  // Whether the token names a key that is not here, as it does once the provider has new ones.
  bool lacks_key_of(std::string_view token) const;
  // The claims, if one of the keys signed them.
  Result<Claims> verify(std::string_view token) const;

 private:
  std::vector<document::Json> keys_;
};

// Whom the provider vouches for.
struct Identity {
  std::string subject;
  std::string name;  // As the provider has it, so it may not do as a clerk's.
  std::vector<Role> roles;
  bool has_second_factor = false;
  uint64_t issued_ms = 0;
  uint64_t expires_ms = 0;
};

bool is_meant_for(const Claims& claims, const std::string& audience);
// OpenID Connect Core 1.0, 3.1.3.7.
Result<> check_id_token(const Claims& claims, const Settings& settings, std::string_view nonce,
                        uint64_t now_ms);
// RFC 9068, 4. Few providers set its `typ`, so the audience tells it from an ID token.
Result<> check_access_token(const Claims& claims, const Settings& settings, uint64_t now_ms);

// Null if it is absent. A name that starts with a slash is a path into nested objects.
const document::Json* find_claim(const Claims& claims, const std::string& name);
// The claims must have passed a check above.
Identity identity_in(const Claims& claims, const Settings& settings,
                     const std::string& groups_claim);

}  // namespace pledger::service::sign_on
