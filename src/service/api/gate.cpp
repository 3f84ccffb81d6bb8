#include "service/api/gate.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

namespace pledger::service {
namespace {

std::string header(const net::HttpRequest& request, std::string_view name) {
  return std::string(net::find_header(request.headers, name).value_or(""));
}

Result<Clerk> known(const Clerk* clerk) {
  if (clerk != nullptr) return *clerk;
  return fail("not_signed_in", "sign in, or send a valid token as `Authorization: Bearer TOKEN`");
}

}  // namespace

Result<Clerk> Gate::identify(const net::HttpRequest& request) {
  constexpr const char* kBearer = "Bearer ";
  if (const std::string given = header(request, "Authorization");
      absl::StartsWithIgnoreCase(given, kBearer)) {
    return known(staff_.find(hash_token(given.substr(std::strlen(kBearer)))));
  }
  const std::optional<std::string> secret = session_secret(request);
  const std::optional<std::string> name = secret ? sessions_.resume(*secret) : std::nullopt;
  if (!name) return known(nullptr);
  // Hashes are compared, so that the time taken tells nothing about the token.
  if (request.method != "GET" &&
      hash_token(header(request, "X-CSRF-Token")) != hash_token(Sessions::csrf_token(*secret))) {
    return fail("bad_csrf_token", "the page is out of date: reload it");
  }
  return known(staff_.find(*name));
}

std::optional<std::string> Gate::session_secret(const net::HttpRequest& request) const {
  const std::string cookies = header(request, "Cookie");
  for (absl::string_view cookie : absl::StrSplit(cookies, ';')) {
    cookie = absl::StripAsciiWhitespace(cookie);
    if (absl::ConsumePrefix(&cookie, cookie_name_ + "=")) return std::string(cookie);
  }
  return std::nullopt;
}

net::Headers Gate::set_cookie(std::string_view secret) const {
  return {{"Set-Cookie", fmt::format("{}={}; Path=/; Secure; HttpOnly; SameSite=Strict{}",
                                     cookie_name_, secret, secret.empty() ? "; Max-Age=0" : "")}};
}

}  // namespace pledger::service
