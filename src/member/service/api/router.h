// Finds a call's route, and lets it through if its clerk may use that route.
#pragma once

#include "service/api/authenticator.h"
#include "service/api/plugin.h"

namespace pledger::service {

// What stands for the route's {placeholder} in a request that fits it.
std::string parameter_in(const Route& route, const net::HttpRequest& request);
// Refuses a query or a body that the route does not read. `dispatch` does so too.
Result<> check_nothing_is_ignored(const Route& route, const net::HttpRequest& request);

class Router {
 public:
  explicit Router(const Plugins& plugins);
  // For routes that no wallet answers, and so not for `dispatch`.
  explicit Router(Routes routes) : routes_(std::move(routes)) {}

  const Routes& routes() const { return routes_; }
  const Route* route_of(const net::HttpRequest& request) const;  // Or null. Thread-safe.
  net::HttpReply reply_to_unknown(const net::HttpRequest& request) const;

  // These two judge a request of which only the header has come, so that nobody without the right
  // to make a call can make the wallet wait for its body. Thread-safe.
  size_t body_limit_of(const net::HttpRequest& head) const;
  std::optional<net::HttpReply> screen(Authenticator& authenticator,
                                       const net::HttpRequest& head) const;

  // Whether the call may be made again when nobody knows what became of it. Thread-safe.
  bool may_repeat(const net::HttpRequest& request) const;

  void dispatch(Context& context, net::HttpRequest request, std::unique_ptr<Channel> channel) const;

 private:
  std::optional<net::HttpReply> screen_probe(const net::HttpRequest& head) const;

  Routes routes_;
};

}  // namespace pledger::service
