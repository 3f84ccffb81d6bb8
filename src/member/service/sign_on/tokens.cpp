#include "service/sign_on/tokens.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <cjose/cjose.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

namespace pledger::service::sign_on {
namespace {

using document::Json;

constexpr size_t kMaxTokenBytes = 16 << 10;
constexpr size_t kMaxKeys = 100;
constexpr size_t kLeastRsaBits = 2048;

tl::unexpected<Error> refuse_token(const std::string& why) {
  return fail("bad_credentials", "the provider's token was refused: " + why);
}

std::string text_in(const Json& object, const char* name) {
  const auto found = object.find(name);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

// A claim may be one text or a list of them.
std::vector<std::string> texts_in(const Json* claim) {
  std::vector<std::string> texts;
  if (claim == nullptr || claim->is_object()) return texts;
  for (const Json& item : *claim) {
    if (item.is_string()) texts.push_back(item.get<std::string>());
  }
  return texts;
}

std::optional<uint64_t> time_ms_in(const Claims& claims, const char* name) {
  constexpr double kLatestSecond = 1e11;
  const auto found = claims.find(name);
  if (found == claims.end() || !found->is_number()) return std::nullopt;
  return static_cast<uint64_t>(std::clamp(found->get<double>(), 0.0, kLatestSecond) * 1000);
}

Json header_of(std::string_view token) {
  std::string text;
  const bool is_read =
      absl::WebSafeBase64Unescape(std::string(token.substr(0, token.find('.'))), &text);
  return is_read ? document::parse_untrusted(text) : Json();
}

// The token chooses its algorithm, so only signatures with a public key count. `none` has no
// signature, and with HS256 the public key would be the secret.
std::string_view key_type_for(std::string_view algorithm) {
  constexpr std::array<std::string_view, 6> kOfRsa{"RS256", "RS384", "RS512",
                                                   "PS256", "PS384", "PS512"};
  constexpr std::array<std::string_view, 3> kOfCurves{"ES256", "ES384", "ES512"};
  if (std::ranges::count(kOfRsa, algorithm) > 0) return "RSA";
  return std::ranges::count(kOfCurves, algorithm) > 0 ? "EC" : "";
}

bool fits(const Json& key, const Json& header) {
  const std::string algorithm = text_in(header, "alg");
  return text_in(key, "kty") == key_type_for(algorithm) &&
         (!header.contains("kid") || text_in(key, "kid") == text_in(header, "kid")) &&
         (!key.contains("alg") || text_in(key, "alg") == algorithm);
}

// cjose ends the process at some text that is not this, such as "A===".
bool is_base64url(const std::string& text) {
  static const RE2 kAlphabet("[A-Za-z0-9_-]+");
  return text.size() % 4 != 1 && RE2::FullMatch(text, kAlphabet);
}

// Only what cjose needs, and can safely be given. Some providers pad their numbers.
Json public_part_of(const Json& key) {
  Json part{{"kty", text_in(key, "kty")}, {"crv", text_in(key, "crv")}};
  for (const char* name : {"n", "e", "x", "y"}) {
    std::string number = text_in(key, name);
    number.erase(number.find_last_not_of('=') + 1);
    if (is_base64url(number)) part[name] = number;
  }
  return part;
}

// cjose counts references with no lock, so each call has objects of its own.
std::optional<std::string> payload_signed_by(const Json& key, std::string_view token) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  if (!std::ranges::all_of(parts, is_base64url)) return std::nullopt;
  const std::string text = public_part_of(key).dump();
  const std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> jwk(
      cjose_jwk_import(text.data(), text.size(), nullptr), cjose_jwk_release);
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  if (!jwk || !jws) return std::nullopt;
  const bool is_weak =
      text_in(key, "kty") == "RSA" && cjose_jwk_get_keysize(jwk.get(), nullptr) < kLeastRsaBits;
  uint8_t* payload = nullptr;
  size_t size = 0;
  if (is_weak || !cjose_jws_verify(jws.get(), jwk.get(), nullptr) ||
      !cjose_jws_get_plaintext(jws.get(), &payload, &size, nullptr)) {
    return std::nullopt;
  }
  return std::string(as_text(ByteView(payload, size)));
}

Result<> check_common_claims(const Claims& claims, const Settings& settings,
                             const std::string& audience, uint64_t now_ms) {
  if (text_in(claims, "iss") != settings.issuer) return refuse_token("it has another issuer");
  if (!is_meant_for(claims, audience)) {
    return refuse_token("it is meant for another audience");
  }
  if (text_in(claims, "sub").empty()) return refuse_token("it has no subject");
  const auto expires_ms = time_ms_in(claims, "exp");
  const auto issued_ms = time_ms_in(claims, "iat");
  if (!expires_ms || !issued_ms) return refuse_token("it lacks `exp` or `iat`");
  if (now_ms >= *expires_ms) return refuse_token("it has expired");
  if (std::max(*issued_ms, time_ms_in(claims, "nbf").value_or(0)) > now_ms + kClockSlackMs) {
    return refuse_token("it is not valid yet, so a clock may be wrong");
  }
  return {};
}

bool has_any_of(const Claims& claims, const char* name, const std::vector<std::string>& wanted) {
  const std::vector<std::string> shown = texts_in(find_claim(claims, name));
  return std::ranges::find_first_of(shown, wanted) != shown.end();
}

Identity identity_in(const Claims& claims, const Settings& settings,
                     const std::string& groups_claim) {
  std::vector<std::string> groups = texts_in(find_claim(claims, groups_claim));
  if (groups.size() == 1 && (groups_claim == "scope" || groups_claim == "scp")) {
    groups = absl::StrSplit(std::string(groups.front()), ' ');
  }
  std::set<Role> roles;
  for (const std::string& group : groups) {
    const auto mapped = settings.groups.find(group);
    if (mapped != settings.groups.end()) roles.insert(mapped->second.begin(), mapped->second.end());
  }
  const std::string subject = text_in(claims, "sub");
  const std::vector<std::string> names = texts_in(find_claim(claims, settings.name_claim));
  return {.subject = subject,
          .name = names.empty() ? subject : names.front(),
          .roles = {roles.begin(), roles.end()},
          .has_second_factor = has_any_of(claims, "amr", settings.approvers_amr) ||
                               has_any_of(claims, "acr", settings.approvers_acr),
          .issued_ms = time_ms_in(claims, "iat").value_or(0),
          .expires_ms = time_ms_in(claims, "exp").value_or(0)};
}

// A client that acts for itself is its own subject (RFC 9068, 2.2). Only a person has an id in the
// directory beside her subject, or has signed in at some time by some method.
Identity::Holder holder_of_access_token(const Claims& claims) {
  const auto is_subject = [&](const char* name) {
    return text_in(claims, name) == text_in(claims, "sub");
  };
  const auto is_given = [&](const char* name) { return claims.contains(name); };
  if (text_in(claims, "idtyp") == "app" ||
      std::ranges::any_of(std::array{"client_id", "cid", "azp", "oid"}, is_subject)) {
    return Identity::Holder::program;
  }
  return std::ranges::any_of(std::array{"oid", "uid", "auth_time", "amr"}, is_given)
             ? Identity::Holder::person
             : Identity::Holder::unknown;
}

}  // namespace

std::string to_base64url(ByteView bytes) {
  return absl::WebSafeBase64Escape(std::string(as_text(bytes)));
}

bool looks_like_jwt(std::string_view token) {
  return token.size() <= kMaxTokenBytes && std::ranges::count(token, '.') == 2;
}

Result<KeySet> KeySet::read(const Json& published) {
  KeySet set;
  const auto keys = published.find("keys");
  if (keys != published.end() && keys->is_array() && keys->size() <= kMaxKeys) {
    std::ranges::copy_if(*keys, std::back_inserter(set.keys_), [](const Json& key) {
      const std::string type = text_in(key, "kty");
      return (type == "RSA" || type == "EC") &&
             (!key.contains("use") || text_in(key, "use") == "sig");
    });
  }
  if (!set.keys_.empty()) return set;
  return fail("provider_failed", "the identity provider must publish 1 to 100 RSA or EC keys");
}

bool KeySet::lacks_key_of(std::string_view token) const {
  const Json header = header_of(token);
  return !key_type_for(text_in(header, "alg")).empty() &&
         std::ranges::none_of(keys_, [&](const Json& key) { return fits(key, header); });
}

bool KeySet::has_all_of(const KeySet& other) const {
  return std::ranges::all_of(other.keys_, [&](const Json& old) {
    return std::ranges::count(keys_, public_part_of(old), public_part_of) > 0;
  });
}

Result<Claims> KeySet::verify(std::string_view token) const {
  const Json header = looks_like_jwt(token) ? header_of(token) : Json();
  if (key_type_for(text_in(header, "alg")).empty() || header.contains("crit")) {
    return refuse_token("it must be a JWT that is signed with RSA or ECDSA");
  }
  for (const Json& key : keys_) {
    const auto payload = fits(key, header) ? payload_signed_by(key, token) : std::nullopt;
    if (!payload) continue;
    if (Claims claims = document::parse_untrusted(*payload); claims.is_object()) return claims;
  }
  return refuse_token("no key of the provider has signed it");
}

bool is_meant_for(const Claims& claims, const std::string& audience) {
  return !audience.empty() && std::ranges::count(texts_in(find_claim(claims, "aud")), audience) > 0;
}

Result<> check_id_token(const Claims& claims, const Settings& settings, std::string_view nonce,
                        uint64_t now_ms) {
  PLEDGER_TRY(check_common_claims(claims, settings, settings.client_id, now_ms));
  const bool needs_party = claims.contains("azp") || texts_in(find_claim(claims, "aud")).size() > 1;
  if (needs_party && text_in(claims, "azp") != settings.client_id) {
    return refuse_token("it was issued to another client");
  }
  if (text_in(claims, "nonce") != nonce) return refuse_token("it belongs to another sign-in");
  return {};
}

Result<> check_access_token(const Claims& claims, const Settings& settings, uint64_t now_ms) {
  if (claims.contains("cnf"))
    return refuse_token("it is bound to a key, and so is no bearer token");
  return check_common_claims(claims, settings, settings.audience, now_ms);
}

const Json* find_claim(const Claims& claims, const std::string& name) {
  std::vector<std::string> path{name};
  if (name.starts_with('/')) path = absl::StrSplit(name, '/', absl::SkipEmpty());
  const Json* value = &claims;
  for (const std::string& step : path) {
    const auto found = value->find(step);
    if (found == value->end()) return nullptr;
    value = &*found;
  }
  return value;
}

// Entra ID gives a person another `sub` for each application, and one `oid` in all of them.
Identity identity_in_id_token(const Claims& claims, const Settings& settings) {
  Identity identity = identity_in(claims, settings, settings.groups_claim);
  identity.holder = Identity::Holder::signs_in;
  identity.person = text_in(claims, "oid");
  return identity;
}

// Okta's `sub` is her login here, and its `uid` is the `sub` of her ID token.
Identity identity_in_access_token(const Claims& claims, const Settings& settings) {
  const std::string& own_claim = settings.token_groups_claim;
  Identity identity =
      identity_in(claims, settings, own_claim.empty() ? settings.groups_claim : own_claim);
  identity.holder = holder_of_access_token(claims);
  identity.person = text_in(claims, claims.contains("oid") ? "oid" : "uid");
  return identity;
}

}  // namespace pledger::service::sign_on
