#pragma once

#include "notes/keys.h"
#include "service/api/route.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"
#include "service/security/event_intake.h"

namespace pledger::service {
namespace sign_on {
class SignOn;
}

std::optional<std::string> bearer_token_in(const net::HttpRequest& request);

// Tells which clerk a request is from: by its bearer token, or else by the page's cookie.
// Thread-safe.
class Authenticator {
 public:
  Authenticator(const Staff& staff, Sessions& sessions, sign_on::SignOn& sign_on,
                EventIntake& events, const notes::Seed& seed);

  Result<Clerk> identify(const net::HttpRequest& request);
  // The same, if that clerk may use the route. The security log gets each refusal, so a refusal
  // must end the call. The clerk is nameless on a route that is open to anyone.
  Result<Clerk> authorise(const Route& route, const net::HttpRequest& request);
  // Whether the call may have a token of the identity provider's, which `authorise` knows only
  // after `check_access_token`.
  bool needs_check(const Route& route, const net::HttpRequest& request) const;
  // As `authorise`, when only the header has come. It lets through what that check may yet admit,
  // and says whether the caller has proved anything so far.
  Result<bool> screen(const Route& route, const net::HttpRequest& head);

  std::optional<std::string> session_secret(const net::HttpRequest& request) const;
  // An empty secret removes the cookie.
  net::Headers set_cookie(std::string_view secret) const;

  // A lasting cookie tells a browser that has signed in under a name from one that only guesses.
  // It has the number of that sign-in, and gives no access.
  net::Headers::value_type mark_familiar(const std::string& name, uint64_t sign_in) const;
  std::optional<uint64_t> earlier_sign_in(const net::HttpRequest& request,
                                          const std::string& name) const;
  // What that cookie has in place of the name, if it is genuine. It needs no open wallet or body.
  static std::optional<std::string> alias_in(const net::HttpRequest& request,
                                             const notes::Seed& seed);

 private:
  std::string mark_of(const std::string& name, uint64_t sign_in) const;

  const Staff& staff_;
  Sessions& sessions_;
  sign_on::SignOn& sign_on_;
  EventIntake& events_;
  const notes::Seed& seed_;
  std::string cookie_name_;
};

}  // namespace pledger::service
