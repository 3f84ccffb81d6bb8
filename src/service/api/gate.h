#pragma once

#include "service/api/call.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"

namespace pledger::service {

// Tells which clerk a request is from: by its bearer token, or else by the page's cookie.
class Gate {
 public:
  // Browsers send a host's cookies to all its ports, so each wallet's has a `cookie_tag` of its
  // own.
  Gate(const Staff& staff, Sessions& sessions, const std::string& cookie_tag)
      : staff_(staff), sessions_(sessions), cookie_name_("__Host-pledger-" + cookie_tag) {}

  Result<Clerk> identify(const net::HttpRequest& request);

  std::optional<std::string> session_secret(const net::HttpRequest& request) const;
  // An empty secret removes the cookie.
  net::Headers set_cookie(std::string_view secret) const;

 private:
  const Staff& staff_;
  Sessions& sessions_;
  std::string cookie_name_;
};

}  // namespace pledger::service
