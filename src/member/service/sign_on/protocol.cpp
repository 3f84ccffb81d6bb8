#include "service/sign_on/protocol.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::service::sign_on {
namespace {

using document::Json;
using Form = std::vector<std::pair<std::string, std::string>>;

struct Ticket {
  TokenHash secret;
  uint64_t began_ms = 0;
  std::string redirect_uri;
};

std::string form_text(const Form& form) {
  return absl::StrJoin(form, "&", [](std::string* text, const auto& field) {
    *text += field.first + "=" + net::percent_encode(field.second);
  });
}

Attempt attempt_of(const notes::Seed& seed, const Settings& settings, const Ticket& ticket) {
  const auto derive = [&](std::string_view use) {
    return to_hex(crypto::hash<TokenHash>(use, seed.reveal(), in_words(settings), ticket));
  };
  return {to_hex(encode(ticket)), ticket.redirect_uri, derive("pledger.sign_on.state"),
          derive("pledger.sign_on.nonce"), derive("pledger.sign_on.verifier")};
}

// Only the error's code is passed on, since a caller may be a stranger.
Error error_in(const std::string& url, unsigned status, const Json& answer) {
  std::string code = document::Reader(answer).optional_text("error").value_or("");
  if (!RE2::FullMatch(code, "[a-z_]{1,64}")) code = "no usable JSON";
  if (code == "invalid_grant") {
    return {"bad_credentials", "the identity provider did not take this sign-in: sign in again"};
  }
  return {"provider_failed",
          fmt::format("the identity provider answered {} at {}, with {}", status, url, code)};
}

}  // namespace

Attempt Attempt::begin(const notes::Seed& seed, const Settings& settings, std::string redirect_uri,
                       uint64_t now_ms) {
  return attempt_of(seed, settings, {crypto::random<TokenHash>(), now_ms, std::move(redirect_uri)});
}

Result<Attempt> Attempt::resume(const notes::Seed& seed, const Settings& settings,
                                const std::string& ticket, const std::string& state,
                                uint64_t now_ms) {
  const Result<Ticket> given = decode<Ticket>(from_hex(ticket).value_or(Bytes()));
  Attempt attempt = attempt_of(seed, settings, given.value_or(Ticket()));
  // Hashes are compared, so that the time taken tells nothing about the right state.
  if (!given || hash_token(state) != hash_token(attempt.state)) {
    return fail("bad_credentials",
                "this sign-in began elsewhere, or before the sign-on was changed: sign in again");
  }
  if (now_ms > given->began_ms + std::chrono::milliseconds(kLifetime).count()) {
    return fail("bad_credentials", "this sign-in took over 10 minutes: sign in again");
  }
  return attempt;
}

std::string Attempt::url(const Settings& settings, const Metadata& metadata) const {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> challenge{};
  SHA256(as_bytes(verifier).data(), verifier.size(), challenge.data());
  std::vector<std::string> scopes{"openid"};
  std::ranges::remove_copy(settings.scopes, std::back_inserter(scopes), "openid");
  Form query{{"response_type", "code"},
             {"client_id", settings.client_id},
             {"redirect_uri", redirect_uri},
             {"scope", absl::StrJoin(scopes, " ")},
             {"state", state},
             {"nonce", nonce},
             {"code_challenge", to_base64url(challenge)},
             {"code_challenge_method", "S256"}};
  if (!settings.approvers_acr.empty()) {
    query.emplace_back("acr_values", absl::StrJoin(settings.approvers_acr, " "));
  }
  const std::string& endpoint = metadata.authorization_endpoint;
  return endpoint + (endpoint.find('?') == std::string::npos ? "?" : "&") + form_text(query);
}

Result<> Conversation::check_address(const std::string& url) const {
  if (!origin_of(url))
    return fail("provider_failed", "the identity provider names an address that is not HTTPS");
  if (!listed_) return {};
  return listed_->check_issuer(settings_.issuer).and_then([&] {
    return listed_->check_address(url);
  });
}

Result<Json> Conversation::ask(const std::string& url, std::string authorization,
                               std::string form) const {
  PLEDGER_TRY(check_address(url));
  const auto response =
      link_.fetch({url, settings_.authority, std::move(authorization), std::move(form)});
  PLEDGER_TRY(response);
  Json answer = document::parse_untrusted(as_text(response->body));
  if (response->status == 200 && answer.is_object()) return answer;
  return fail(error_in(url, response->status, answer));
}

Result<Metadata> Conversation::discover() const {
  const std::string& issuer = settings_.issuer;
  const auto published =
      ask(issuer + (issuer.ends_with('/') ? "" : "/") + ".well-known/openid-configuration");
  PLEDGER_TRY(published);
  document::Reader reader(*published, "provider_failed");
  if (const std::string own = reader.text("issuer"); own != issuer) {
    return fail("provider_failed", "the identity provider calls itself " +
                                       (origin_of(own) ? own : "otherwise") +
                                       ", and the issuer must be just that");
  }
  Metadata metadata{reader.text("authorization_endpoint"), reader.text("token_endpoint"),
                    reader.optional_text("userinfo_endpoint").value_or("")};
  const std::string keys_url = reader.text("jwks_uri");
  const auto methods = reader.optional_texts("token_endpoint_auth_methods_supported");
  PLEDGER_TRY(reader.finish(true));
  metadata.takes_secret_in_form =
      methods && std::ranges::count(*methods, "client_secret_basic") == 0;
  PLEDGER_TRY(check_address(metadata.authorization_endpoint));
  PLEDGER_TRY(check_address(metadata.token_endpoint));
  return ask(keys_url).and_then(KeySet::read).map([&](KeySet keys) {
    metadata.keys = std::move(keys);
    return metadata;
  });
}

Result<Identity> Conversation::redeem(const Metadata& metadata, const Attempt& attempt,
                                      const std::string& code, uint64_t now_ms) const {
  Form form{{"grant_type", "authorization_code"},
            {"code", code},
            {"redirect_uri", attempt.redirect_uri},
            {"code_verifier", attempt.verifier}};
  std::string authorization;
  if (settings_.client_secret.empty() || metadata.takes_secret_in_form) {
    form.emplace_back("client_id", settings_.client_id);
    if (!settings_.client_secret.empty())
      form.emplace_back("client_secret", settings_.client_secret);
  } else {
    authorization = "Basic " + absl::Base64Escape(net::percent_encode(settings_.client_id) + ":" +
                                                  net::percent_encode(settings_.client_secret));
  }
  const auto answer = ask(metadata.token_endpoint, authorization, form_text(form));
  PLEDGER_TRY(answer);
  document::Reader tokens(*answer, "provider_failed");
  const std::string id_token = tokens.text("id_token");
  const std::string access_token = tokens.text("access_token");
  PLEDGER_TRY(tokens.finish(true));
  Result<Claims> claims = metadata.keys.verify(id_token);
  // The provider itself has just sent the token, so no stranger can cause this at will.
  if (!claims)
    claims =
        discover().and_then([&](const Metadata& fresh) { return fresh.keys.verify(id_token); });
  PLEDGER_TRY(claims);
  PLEDGER_TRY(check_id_token(*claims, settings_, attempt.nonce, now_ms));
  PLEDGER_TRY(add_userinfo(*claims, metadata, access_token));
  return identity_in_id_token(*claims, settings_);
}

// In the code flow, a provider may leave the name and the groups out of the ID token.
Result<> Conversation::add_userinfo(Claims& claims, const Metadata& metadata,
                                    const std::string& access_token) const {
  const bool has_all = find_claim(claims, settings_.name_claim) != nullptr &&
                       find_claim(claims, settings_.groups_claim) != nullptr;
  if (has_all || metadata.userinfo_endpoint.empty()) return {};
  if (!RE2::FullMatch(access_token, "[!-~]+")) {
    return fail("provider_failed", "the identity provider's access token does not fit in a header");
  }
  auto more = ask(metadata.userinfo_endpoint, "Bearer " + access_token);
  PLEDGER_TRY(more);
  if ((*more)["sub"] != claims["sub"]) {
    return fail("provider_failed", "the identity provider described another user");
  }
  // Only the ID token says who signed in, and how.
  for (const char* name : {"oid", "amr", "acr"}) more->erase(name);
  more->update(claims);
  claims = std::move(*more);
  return {};
}

}  // namespace pledger::service::sign_on
