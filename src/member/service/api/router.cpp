#include "service/api/router.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "service/api/noted_answers.h"
#include "service/api/orders.h"
#include "service/api/routes.h"
#include "service/api/unless_restored.h"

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

size_t body_limit(const Route& route, const net::HttpRequest& head) {
  if (route.method == "GET" || std::holds_alternative<Anyone>(route.need)) {
    return kMaxSmallBodyBytes;
  }
  const bool is_long =
      route.max_long_body_bytes > route.max_body_bytes && head.query()["size"] == "long";
  return is_long ? route.max_long_body_bytes : route.max_body_bytes;
}

Result<> check_query(const Route& route, const net::HttpRequest& request) {
  if (const auto name = request.repeated_parameter()) {
    return fail("bad_request", to_text(*name) + " is given twice");
  }
  return route.reads_query ? Result<>() : Input(nlohmann::json(request.query())).check();
}

// Some clients send null or an empty object with every call.
Result<> check_body(const Route& route, const net::HttpRequest& request) {
  const std::string_view text = as_text(request.body);
  if (route.reads_body || text.empty() || text == "null") return {};
  return Input(document::parse_untrusted(text)).check();
}

bool needs_disk(const Route& route) {
  const Role* role = std::get_if<Role>(&route.need);
  return route.method != "GET" && role != nullptr && *role != Role::view;
}

// The others show how the wallet itself is, which its administrator needs most when it fails.
bool uses_the_store(const net::HttpRequest& request) {
  const auto path = request.path();
  return path.starts_with("/v1/") &&
         (request.method != "GET" || (path != "/v1/backups" && path != "/v1/session"));
}

// Memory then holds changes that a restart would undo. One request is shown if it has an outcome.
Result<> check_can_show(Context& context, const net::HttpRequest& request) {
  if (request.method != "GET" || !uses_the_store(request) || request.path() == "/v1/requests")
    return {};
  if (const auto failure = context.wallet.store().failure()) return fail(*failure);
  return {};
}

// Until it has caught up, a wallet cannot tell whether its store was put back, and so whether the
// caller is still a clerk. Only its own housekeeping goes on, so that a clerk can always be
// removed, and so that the banks can draft a recovery.
Result<> check_knows_caller(const Context& context, const Route& route) {
  constexpr std::array kHousekeeping{"/v1/clerks",  "/v1/policy",      "/v1/consents",
                                     "/v1/backups", "/v1/audit-trail", "/v1/security-log",
                                     "/v1/sign-on"};
  const auto is_route = [&](const char* path) { return route.path.starts_with(path); };
  // A stream begins at once, and has no entry until the wallet has caught up.
  const bool may_be_read = is_route("/v1/recovery") || is_route("/v1/events");
  if (!std::holds_alternative<Role>(route.need) || std::ranges::any_of(kHousekeeping, is_route) ||
      (route.method == "GET" && may_be_read)) {
    return {};
  }
  return check_caught_up(context);
}

// A call that changes something would hang on a full disk, and must not act for the party while a
// restore is unconfirmed.
Result<> check_can_change(Context& context, const Route& route, const Clerk& clerk) {
  if (!needs_disk(route)) return {};
  if (const auto failure = context.wallet.store().failure()) return fail(*failure);
  // The confirmation vouches for the clerks and for every policy, a contract's too.
  constexpr std::array kPuttingRight{"/v1/clerks", "/v1/consents", "/v1/restore"};
  const auto is_route = [&](const char* path) { return route.path.starts_with(path); };
  if (route.is_open_while_restored || route.path.ends_with("policy") ||
      std::ranges::any_of(kPuttingRight, is_route)) {
    return {};
  }
  return clerk.name == kSeedsHolder ? Result<>() : context.restore.check_confirmed();
}

// How long a call may stay open while the disk fails. One that may not need it has time to finish.
Duration patience_with_disk(const Route& route, const Call& call) {
  constexpr std::chrono::seconds kLongestWithoutDisk{5};
  Input query = query_of(call);
  const Duration wait = read_wait(query);
  return wait > Duration{} || needs_disk(route) ? wait : kLongestWithoutDisk;
}

// A provider's token that expires meanwhile, or a session that its clerk ends, stops no call.
std::function<Result<>()> check_of_rights(const Context& context, const Route& route,
                                          const Call& call) {
  if (call.clerk.name.empty() || call.clerk.name == kSeedsHolder) return [] { return Result<>(); };
  const bool has_wallets_token = bearer_token_in(call.request) && !call.clerk.signs_on();
  return [&context, need = route.need, has_wallets_token, then = call.clerk,
          entries = context.audit_trail.count()]() -> Result<> {
    const Clerk* now = context.staff.find(then.name);
    if (now == nullptr || context.audit_trail.was_removed_after_entry(then.name, entries))
      return fail("not_signed_in", "an administrator removed your access while this call waited");
    if (has_wallets_token ? now->token != then.token : now->password_hash != then.password_hash)
      return fail("not_signed_in", "your credentials ended while this call waited");
    const Role* role = std::get_if<Role>(&need);
    if (role == nullptr || context.sign_on.as_allowed(*now).may(*role)) return {};
    return fail("forbidden",
                fmt::format("you lost the role `{}` while this call waited", to_string(*role)));
  };
}

Result<> admit(Context& context, const Route& route, Call& call) {
  auto clerk = context.authenticator.authorise(route, call.request);
  PLEDGER_TRY(clerk);
  call.clerk = std::move(*clerk);
  call.route = route.method + " " + route.path;
  note_answer(call, context.audit_trail.intake());
  call.check_rights_hold = check_of_rights(context, route, call);
  if (const auto& tip = context.wallet.follower().tip()) call.position_at_arrival = tip->header.end;
  if (const size_t limit = body_limit(route, call.request); call.request.body.size() > limit) {
    return fail("body_too_large", fmt::format("the body is over {} KiB", limit >> 10));
  }
  PLEDGER_TRY(check_query(route, call.request));
  PLEDGER_TRY(check_can_change(context, route, call.clerk));
  PLEDGER_TRY(check_body(route, call.request));
  PLEDGER_TRY(check_can_show(context, call.request));
  return check_knows_caller(context, route);
}

}  // namespace

std::string parameter_in(const Route& route, const net::HttpRequest& request) {
  return match(route.path, request.path()).value();
}

Result<> check_nothing_is_ignored(const Route& route, const net::HttpRequest& request) {
  return check_query(route, request).and_then([&] { return check_body(route, request); });
}

Router::Router(const Plugins& plugins) {
  const auto add = [this](Routes more) { std::ranges::move(more, std::back_inserter(routes_)); };
  for (const auto group : {request_routes, approval_routes, clerk_routes, history_routes,
                           member_routes, operator_routes, page_routes, recovery_routes,
                           restore_routes, security_routes, session_routes, sign_on_routes}) {
    add(group());
  }
  for (const auto& plugin : plugins.all()) add(plugin->routes());
}

const Route* Router::route_of(const net::HttpRequest& request) const {
  const auto found = std::ranges::find_if(routes_, [&](const Route& route) {
    return route.method == request.method && match(route.path, request.path());
  });
  return found == routes_.end() ? nullptr : &*found;
}

net::HttpReply Router::reply_to_unknown(const net::HttpRequest& request) const {
  std::vector<std::string_view> methods;
  for (const Route& route : routes_) {
    if (match(route.path, request.path())) methods.push_back(route.method);
  }
  if (methods.empty()) return error_reply({"not_found", "the API has no such path"});
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  return error_reply({"method_not_allowed", "this path takes " + allowed}, {},
                     {{"Allow", allowed}});
}

size_t Router::body_limit_of(const net::HttpRequest& head) const {
  const Route* route = route_of(head);
  return route != nullptr ? body_limit(*route, head) : kMaxSmallBodyBytes;
}

// A server answers some health checks by itself, so they never reach `dispatch`.
std::optional<net::HttpReply> Router::screen_probe(const net::HttpRequest& head) const {
  if (head.path() == head.target || head.path().starts_with("/v1/")) return std::nullopt;
  const Route* route = route_of(head);
  const Result<> known = check_query(route != nullptr ? *route : Route{}, head);
  return known ? std::nullopt : std::optional(guarded(error_reply(known.error())));
}

std::optional<net::HttpReply> Router::screen(Authenticator& authenticator,
                                             const net::HttpRequest& head) const {
  if (head.method == "GET") return screen_probe(head);
  const Route* route = route_of(head);
  if (route == nullptr) return guarded(reply_to_unknown(head));
  const Result<bool> passed = authenticator.screen(*route, head);
  return passed ? std::nullopt : std::optional(guarded(error_reply(passed.error())));
}

bool Router::may_repeat(const net::HttpRequest& request) const {
  if (request.method == "GET") return true;
  const Route* route = route_of(request);
  return route != nullptr && route->is_repeatable;
}

void Router::dispatch(Context& context, net::HttpRequest request,
                      std::unique_ptr<Channel> channel) const {
  if (uses_the_store(request)) {
    channel = unless_damaged(std::move(channel), context.wallet.store(), request.method != "GET");
    if (request.method == "GET" && !context.wallet.ready()) {
      channel = unless_restored(std::move(channel), context.restore);
    }
  }
  const auto call = std::make_shared<Call>(std::move(request), std::move(channel));
  const Route* route = route_of(call->request);
  if (route == nullptr) return call->send(reply_to_unknown(call->request));
  call->parameter = parameter_in(*route, call->request);
  const Result<> handled =
      admit(context, *route, *call).and_then([&] { return route->handle(context, call); });
  if (!handled) return call->send_error(handled.error());
  if (!call->is_answered()) context.disk_watch.watch(call, patience_with_disk(*route, *call));
}

}  // namespace pledger::service
