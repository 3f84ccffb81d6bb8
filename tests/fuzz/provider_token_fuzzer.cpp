// A stranger's token on the first line, and then JSON that serves both as a provider's keys and as
// claims that it has signed.
#include "base/check.h"
#include "service/sign_on/tokens.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  using namespace service::sign_on;
  const std::string_view input = as_text(ByteView(data, size));
  const std::string_view token = input.substr(0, input.find('\n'));
  const document::Json json = document::parse_untrusted(input.substr(token.size()));
  if (const Result<KeySet> keys = KeySet::read(json)) {
    const Result<Claims> claims = keys->verify(token);
    PLEDGER_CHECK(claims ? !keys->lacks_key_of(token) : claims.error().code == "bad_credentials");
  }
  Settings settings{.issuer = "https://login.example",
                    .client_id = "pledger",
                    .groups = {{"a", {service::Role::view}}},
                    .approvers_amr = {"mfa"},
                    .audience = "wallet"};
  constexpr uint64_t kNowMs = 1'000'000;
  if (!json.is_object() || (!check_id_token(json, settings, "n", kNowMs) &&
                            !check_access_token(json, settings, kNowMs))) {
    return 0;
  }
  for (const char* groups_claim : {"scope", "/realm/roles"}) {
    settings.groups_claim = groups_claim;
    for (const auto identity_in : {identity_in_id_token, identity_in_access_token}) {
      const Identity identity = identity_in(json, settings);
      PLEDGER_CHECK(!identity.subject.empty() && identity.expires_ms > kNowMs);
    }
  }
  return 0;
}
