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

Result<> admit(Context& context, const Route& route, Call& call) {
  if (!std::holds_alternative<Anyone>(route.need)) {
    auto clerk = context.gate.identify(call.request);
    PLEDGER_TRY(clerk);
    call.clerk = std::move(*clerk);
  }
  if (const Role* role = std::get_if<Role>(&route.need); role && !call.clerk.may(*role)) {
    return fail("forbidden", fmt::format("this needs the role `{}`: ask an administrator for it",
                                         to_string(*role)));
  }
  if (call.request.body.size() > route.max_body_bytes) {
    return fail("body_too_large",
                fmt::format("the body is over {} KiB", route.max_body_bytes >> 10));
  }
  return {};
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

size_t body_limit_of(const net::HttpRequest& request) {
  for (const Route& route : all_routes()) {
    if (route.method == request.method && match(route.path, request.path())) {
      return route.max_body_bytes;
    }
  }
  return kMaxJsonBytes;
}

void dispatch(Context& context, const Call::Ptr& call) {
  std::vector<std::string_view> methods;
  for (const Route& route : all_routes()) {
    std::optional<std::string> parameter = match(route.path, call->request.path());
    if (!parameter) continue;
    methods.push_back(route.method);
    if (route.method != call->request.method) continue;
    call->parameter = std::move(*parameter);
    const Result<> handled =
        admit(context, route, *call).and_then([&] { return route.handle(context, call); });
    if (!handled) call->refuse(handled.error());
    return;
  }
  if (methods.empty()) return call->refuse({"not_found", "the API has no such path"});
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  call->refuse({"method_not_allowed", "this path takes " + allowed}, {}, {{"Allow", allowed}});
}

}  // namespace pledger::service
