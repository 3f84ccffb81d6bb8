#pragma once

#include "base/result.h"
#include "net/http.h"

namespace pledger::net {

// A request or a response as it arrives, in either version of HTTP.
struct HttpMessage {
  std::string method;   // Of a request.
  std::string target;   // Of a request.
  unsigned status = 0;  // Of a response.
  Headers headers;
  Bytes body;
  bool keep_alive = false;

  HttpResponse to_response() && { return {status, std::move(headers), std::move(body)}; }
};

inline constexpr size_t kMaxResponseHeaderBytes = 64 << 10;

inline Error header_too_large(size_t limit) {
  return {"header_too_large", "headers may have " + std::to_string(limit) + " bytes"};
}

inline Error body_too_large(size_t limit) {
  return {"body_too_large", "a body may have " + std::to_string(limit) + " bytes"};
}

// In a header's text it would start a header of its own, so a space is sent instead.
inline bool breaks_line(char letter) { return letter == '\r' || letter == '\n'; }

inline bool may_have_body(unsigned status) { return status != 204 && status != 304; }

}  // namespace pledger::net
