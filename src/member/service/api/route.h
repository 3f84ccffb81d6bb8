// One operation of the API. docs/openapi.yaml describes each.
#pragma once

#include <variant>

#include "service/api/call.h"

namespace pledger::service {

struct Context;

struct Anyone {};
struct AnyClerk {};
using Need = std::variant<Anyone, AnyClerk, Role>;

inline constexpr size_t kMaxJsonBytes = 512 << 10;
// For a call that has no use for a body, or that needs no credentials.
inline constexpr size_t kMaxSmallBodyBytes = 4 << 10;

struct Route {
  std::string method;
  std::string path;  // One segment may be a {placeholder}.
  Need need;
  // Answers the call, now or later, or else returns the error to reply with.
  Result<> (*handle)(Context&, const Call::Ptr&);
  size_t max_body_bytes = kMaxJsonBytes;
  // While a restore is unconfirmed. The wallet itself still refuses any new request.
  bool is_open_while_restored = false;
  bool is_repeatable = false;
  size_t max_long_body_bytes = max_body_bytes;  // For a call whose query has `size=long`.
  // A caller means something by each value that it sends, so none is passed over. The router
  // refuses a query or a body that the handler does not read, and `Input::check` the unknown names
  // in one that it does.
  bool reads_query = false;
  bool reads_body = method != "GET" && method != "DELETE";
};
using Routes = std::vector<Route>;

// For a route whose calls do no more, and get the same answer, if they arrive twice. A wallet's
// group then carries them over to a new leader, as it does any GET. See also recent_calls.h.
inline Route repeatable(Route route) {
  route.is_repeatable = true;
  return route;
}

inline Route with_query(Route route) {
  route.reads_query = true;
  return route;
}

inline Route without_body(Route route) {
  route.reads_body = false;
  return route;
}

}  // namespace pledger::service
