// The API's routes. Each group is a file <group>_routes.cpp, and each route is described in
// docs/openapi.yaml.
#pragma once

#include "service/api/context.h"
#include "service/api/input.h"

namespace pledger::service {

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
  // Answers the call, now or later, or else returns the error that refuses it.
  Result<> (*handle)(Context&, const Call::Ptr&);
  size_t max_body_bytes = kMaxJsonBytes;
  // It is open while a restore is unconfirmed, and itself refuses whatever would be new.
  bool answers_repeats = false;
};
using Routes = std::vector<Route>;

Routes approval_routes();
Routes auction_routes();
Routes clerk_routes();
Routes disclosure_routes();
Routes governance_routes();
Routes history_routes();
Routes import_routes();
Routes import_result_routes();
Routes operator_routes();
Routes page_routes();
Routes request_routes();
Routes session_routes();
Routes statement_routes();
Routes total_routes();

const Routes& all_routes();

// Reads `approval_above`, and checks `body`: read its other values first.
Result<std::optional<notes::Amount>> read_threshold(Input& body);

// These two judge a request of which only the header has come, so that nobody without the right
// to make a call can make the wallet wait for its body. Thread-safe.
size_t body_limit_of(const net::HttpRequest& head);
std::optional<net::HttpReply> screen(Gate& gate, const net::HttpRequest& head);

// Refuses the call if no route takes it, or its clerk may not use that route.
void dispatch(Context& context, const Call::Ptr& call);

}  // namespace pledger::service
