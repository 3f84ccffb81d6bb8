// Checks a provider's signed tokens (RFC 7519), and reads who they stand for. All is thread-safe.
// Each refusal has the code `bad_credentials`, and says why.
#pragma once

#include "service/sign_on/settings.h"

namespace pledger::service::sign_on {

using Claims = document::Json;

// By how much the provider's clock may be ahead of the wallet's.
inline constexpr uint64_t kClockSlackMs = 60'000;

std::string to_base64url(ByteView bytes);
bool looks_like_jwt(std::string_view token);

// A provider's public keys (RFC 7517).
class KeySet {
 public:
  static Result<KeySet> read(const document::Json& published);

  // Whether the token names a key that is not here, as it does once the provider has new ones.
  bool lacks_key_of(std::string_view token) const;
  bool has_all_of(const KeySet& other) const;
  // The claims, if one of the keys signed them.
  Result<Claims> verify(std::string_view token) const;

 private:
  std::vector<document::Json> keys_;
};

// Whom the provider vouches for.
struct Identity {
  // What the token shows of its holder. Only an ID token is sure to be a person's.
  enum class Holder : uint8_t { signs_in, person, program, unknown };

  Holder holder = Holder::unknown;
  std::string subject;
  // The person's id in the directory, where the provider gives her several subjects. Else empty.
  std::string person;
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
Identity identity_in_id_token(const Claims& claims, const Settings& settings);
Identity identity_in_access_token(const Claims& claims, const Settings& settings);

}  // namespace pledger::service::sign_on
