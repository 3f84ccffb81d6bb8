#include "service/api/routes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace pledger::service {
namespace {

// What stands in `path` for the pattern's placeholder, or "" without one. None if it does not fit.
std::optional<std::string> match(std::string_view pattern, std::string_view path) {
  const size_t open = pattern.find('{');
  if (open == std::string_view::npos) return pattern == path ? std::optional("") : std::nullopt;
  const std::string_view after = pattern.substr(pattern.find('}') + 1);
  if (!path.starts_with(pattern.substr(0, open))) return std::nullopt;
  path.remove_prefix(open);
  const std::string_view segment = path.substr(0, path.find('/'));
  if (segment.empty() || path.substr(segment.size()) != after) return std::nullopt;
  return net::percent_decode(segment);
}

const Route* route_of(const net::HttpRequest& request) {
  const auto found = std::ranges::find_if(all_routes(), [&](const Route& route) {
    return route.method == request.method && match(route.path, request.path());
  });
  return found == all_routes().end() ? nullptr : &*found;
}

size_t body_limit(const Route& route) {
  const bool is_small = route.method == "GET" || std::holds_alternative<Anyone>(route.need);
  return is_small ? kMaxSmallBodyBytes : route.max_body_bytes;
}

// The clerk is nameless on a route that is open to anyone.
Result<Clerk> authorise(Gate& gate, const Route& route, const net::HttpRequest& request) {
  if (std::holds_alternative<Anyone>(route.need)) return Clerk();
  Result<Clerk> clerk = gate.identify(request);
  if (const Role* role = std::get_if<Role>(&route.need); clerk && role && !clerk->may(*role)) {
    return fail("forbidden", fmt::format("this needs the role `{}`: ask an administrator for it",
                                         to_string(*role)));
  }
  return clerk;
}

// A call that changes something would hang on a full disk, and must not act for the party while a
// restore is unconfirmed.
Result<> check_can_change(Context& context, const Route& route) {
  const Role* role = std::get_if<Role>(&route.need);
  if (route.method == "GET" || role == nullptr || *role == Role::view) return {};
  if (const auto& failure = context.wallet.store().failure()) return fail(*failure);
  if (*role == Role::administer || route.answers_repeats) return {};
  return context.restore.check_confirmed();
}

Result<> admit(Context& context, const Route& route, Call& call) {
  auto clerk = authorise(context.gate, route, call.request);
  PLEDGER_TRY(clerk);
  call.clerk = std::move(*clerk);
  if (call.request.body.size() > body_limit(route)) {
    return fail("body_too_large", fmt::format("the body is over {} KiB", body_limit(route) >> 10));
  }
  return check_can_change(context, route);
}

net::HttpReply refuse_unknown(const net::HttpRequest& request) {
  std::vector<std::string_view> methods;
  for (const Route& route : all_routes()) {
    if (match(route.path, request.path())) methods.push_back(route.method);
  }
  if (methods.empty()) return refusal({"not_found", "the API has no such path"});
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  return refusal({"method_not_allowed", "this path takes " + allowed}, {}, {{"Allow", allowed}});
}

}  // namespace

const Routes& all_routes() {
  static const Routes kRoutes = [] {
    Routes routes;
    for (const auto group : {
             approval_routes,
             auction_routes,
             clerk_routes,
             disclosure_routes,
             governance_routes,
             history_routes,
             import_routes,
             import_result_routes,
             operator_routes,
             page_routes,
             request_routes,
             session_routes,
             statement_routes,
             total_routes,
         }) {
      std::ranges::move(group(), std::back_inserter(routes));
    }
    return routes;
  }();
  return kRoutes;
}

size_t body_limit_of(const net::HttpRequest& head) {
  const Route* route = route_of(head);
  return route != nullptr ? body_limit(*route) : kMaxSmallBodyBytes;
}

std::optional<net::HttpReply> screen(Gate& gate, const net::HttpRequest& head) {
  if (head.method == "GET") return std::nullopt;
  const Route* route = route_of(head);
  if (route == nullptr) return guarded(refuse_unknown(head));
  const Result<Clerk> clerk = authorise(gate, *route, head);
  return clerk ? std::nullopt : std::optional(guarded(refusal(clerk.error())));
}

void dispatch(Context& context, const Call::Ptr& call) {
  const Route* route = route_of(call->request);
  if (route == nullptr) return call->send(refuse_unknown(call->request));
  call->parameter = *match(route->path, call->request.path());
  const Result<> handled =
      admit(context, *route, *call).and_then([&] { return route->handle(context, call); });
  if (!handled) call->refuse(handled.error());
}

}  // namespace pledger::service
