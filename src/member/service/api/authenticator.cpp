#include "service/api/authenticator.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "crypto/hash.h"
#include "service/sign_on/sign_on.h"

namespace pledger::service {
namespace {

constexpr const char* kCookieRules = "Path=/; Secure; HttpOnly; SameSite=Strict";
constexpr std::chrono::seconds kMarkLifetime = std::chrono::days(365);

std::string header(const net::HttpRequest& request, std::string_view name) {
  return std::string(net::find_header(request.headers, name).value_or(""));
}

Result<Clerk> known(std::optional<Clerk> clerk) {
  if (clerk) return std::move(*clerk);
  return fail("not_signed_in",
              "sign in, or send a valid token as `Authorization: Bearer TOKEN`. "
              "All tokens end when a wallet is restored, or a restored one replaces it");
}

// A thief of the seed can end every clerk's credentials, by a restore that replaces this wallet.
bool leads_to_a_new_key(const net::HttpRequest& request) {
  constexpr std::array<std::string_view, 4> kPaths{
      "/v1/governance/lock", "/v1/governance/proposals", "/v1/governance/consents",
      "/v1/disclosure/viewing-key"};
  return std::ranges::count(kPaths, request.path()) > 0;
}

std::optional<std::string> cookie(const net::HttpRequest& request, const std::string& name) {
  const std::string cookies = header(request, "Cookie");
  for (absl::string_view one : absl::StrSplit(cookies, ';')) {
    one = absl::StripAsciiWhitespace(one);
    if (absl::ConsumePrefix(&one, name + "=")) return std::string(one);
  }
  return std::nullopt;
}

// Browsers send a host's cookies to all its ports, so each wallet's have names of their own.
std::string cookie_name(const notes::Seed& seed) {
  return "__Host-pledger-" +
         to_hex(crypto::hash<TokenHash>("pledger.cookie", seed.reveal())).substr(0, 8);
}

std::string with_proof(const std::string& alias, const notes::Seed& seed) {
  return alias + "." + to_hex(crypto::hash<TokenHash>("pledger.alias.proof", seed.reveal(), alias));
}

bool is_short(const net::HttpRequest& head) {
  size_t bytes = 0;
  return absl::SimpleAtoi(header(head, "Content-Length"), &bytes) && bytes <= kMaxJsonBytes;
}

Result<> check_may_use(const Route& route, const Clerk& clerk) {
  if (const Role* role = std::get_if<Role>(&route.need)) {
    if (clerk.may(*role)) return {};
    return fail("forbidden", fmt::format("this needs the role `{}`: ask an administrator for it",
                                         to_string(*role)));
  }
  // The policies and the metrics have amounts, which a SIEM must not get.
  if (clerk.roles == std::vector{Role::audit} && !route.path.starts_with("/v1/session")) {
    return fail("forbidden", "the role `audit` reads the security log and nothing else");
  }
  return {};
}

}  // namespace

std::optional<std::string> bearer_token_in(const net::HttpRequest& request) {
  constexpr const char* kBearer = "Bearer ";
  const std::string given = header(request, "Authorization");
  if (!absl::StartsWithIgnoreCase(given, kBearer)) return std::nullopt;
  return given.substr(std::strlen(kBearer));
}

Authenticator::Authenticator(const Staff& staff, Sessions& sessions, sign_on::SignOn& sign_on,
                             EventIntake& events, const notes::Seed& seed)
    : staff_(staff),
      sessions_(sessions),
      sign_on_(sign_on),
      events_(events),
      seed_(seed),
      cookie_name_(cookie_name(seed)) {}

Result<Clerk> Authenticator::authorise(const Route& route, const net::HttpRequest& request) {
  if (std::holds_alternative<Anyone>(route.need)) return Clerk();
  Result<Clerk> clerk = identify(request);
  const bool has_token = net::find_header(request.headers, "Authorization").has_value();
  const char* method = !has_token                   ? "session"
                       : clerk && clerk->signs_on() ? "access_token"
                                                    : "token";
  if (clerk && has_token) events_.note_use_of_token(clerk->name, request.client_host, method);
  const Result<> allowed = clerk ? check_may_use(route, *clerk) : fail(clerk.error());
  if (allowed) return clerk;
  // The page asks for its session before anyone has signed in.
  if (has_token || session_secret(request)) {
    events_.note({.type = clerk ? EventType::access_denied : EventType::credential_refused,
                  .clerk = clerk ? clerk->name : "",
                  .address = request.client_host,
                  .route = route.method + " " + route.path,
                  .method = method,
                  .reason = allowed.error().code});
  }
  return fail(allowed.error());
}

bool Authenticator::needs_check(const Route& route, const net::HttpRequest& request) const {
  return !std::holds_alternative<Anyone>(route.need) &&
         sign_on_.is_unchecked(bearer_token_in(request).value_or(""));
}

Result<bool> Authenticator::screen(const Route& route, const net::HttpRequest& head) {
  using Glance = sign_on::SignOn::Glance;
  if (needs_check(route, head)) {
    std::string token = bearer_token_in(head).value_or("");
    const Glance glance = sign_on_.glance_at(token);
    if (glance == Glance::genuine) return true;
    if (glance == Glance::needs_keys) {
      if (route.max_long_body_bytes <= kMaxJsonBytes || is_short(head)) return false;
      sign_on_.fetch_keys_for(std::move(token));
      return fail("busy",
                  "the wallet is fetching the identity provider's keys: try again in a moment");
    }
  }
  return authorise(route, head).map([](const Clerk& clerk) { return !clerk.name.empty(); });
}

Result<Clerk> Authenticator::identify(const net::HttpRequest& request) {
  const auto as_allowed = [this](Clerk clerk) { return sign_on_.as_allowed(std::move(clerk)); };
  if (const std::optional<std::string> given = bearer_token_in(request)) {
    const TokenHash token = hash_token(*given);
    if (sign_on::looks_like_jwt(*given)) return known(sign_on_.clerk_of(token));
    if (leads_to_a_new_key(request) && token == hash_token(token_of(seed_))) {
      return Clerk{kSeedsHolder, {Role::view, Role::administer}};
    }
    return known(staff_.copy_of(token)).map(as_allowed).map_error([&](Error error) {
      if (leads_to_a_new_key(request)) error.message += ". This command also takes --seed-file";
      return error;
    });
  }
  const std::optional<std::string> secret = session_secret(request);
  if (!secret) return known(std::nullopt);
  const std::optional<std::string> name = sessions_.resume(*secret);
  if (!name) {
    return fail("not_signed_in",
                fmt::format("your session ended because {}", sessions_.why_ended(*secret)));
  }
  // Hashes are compared, so that the time taken tells nothing about the token.
  if (request.method != "GET" &&
      hash_token(header(request, "X-CSRF-Token")) != hash_token(Sessions::csrf_token(*secret))) {
    return fail("bad_csrf_token", "the page is out of date: reload it");
  }
  return known(staff_.copy_of(*name)).map(as_allowed);
}

std::optional<std::string> Authenticator::session_secret(const net::HttpRequest& request) const {
  return cookie(request, cookie_name_);
}

net::Headers Authenticator::set_cookie(std::string_view secret) const {
  return {{"Set-Cookie", fmt::format("{}={}; {}{}", cookie_name_, secret, kCookieRules,
                                     secret.empty() ? "; Max-Age=0" : "")}};
}

net::Headers::value_type Authenticator::mark_familiar(const std::string& name,
                                                      uint64_t sign_in) const {
  const std::string alias = to_hex(crypto::hash<TokenHash>("pledger.alias", seed_.reveal(), name));
  return {"Set-Cookie",
          fmt::format("{}-seen={}~{}; {}; Max-Age={}", cookie_name_, mark_of(name, sign_in),
                      with_proof(alias, seed_), kCookieRules, kMarkLifetime.count())};
}

std::optional<uint64_t> Authenticator::earlier_sign_in(const net::HttpRequest& request,
                                                       const std::string& name) const {
  const std::string seen = cookie(request, cookie_name_ + "-seen").value_or("");
  const std::string mark = seen.substr(0, seen.find('~'));
  uint64_t sign_in = 0;
  if (!absl::SimpleAtoi(mark.substr(0, mark.find('.')), &sign_in) ||
      hash_token(mark) != hash_token(mark_of(name, sign_in))) {
    return std::nullopt;
  }
  return sign_in;
}

std::optional<std::string> Authenticator::alias_in(const net::HttpRequest& request,
                                                   const notes::Seed& seed) {
  const auto seen = cookie(request, cookie_name(seed) + "-seen");
  if (!seen) return std::nullopt;
  const std::string given = seen->substr(seen->find('~') + 1);
  std::string alias = given.substr(0, given.find('.'));
  if (hash_token(given) != hash_token(with_proof(alias, seed))) return std::nullopt;
  return alias;
}

std::string Authenticator::mark_of(const std::string& name, uint64_t sign_in) const {
  return fmt::format(
      "{}.{}", sign_in,
      to_hex(crypto::hash<TokenHash>("pledger.familiar", seed_.reveal(), name, sign_in)));
}

}  // namespace pledger::service
