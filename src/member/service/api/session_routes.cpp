// Signing in and out, and a clerk's own password.
#include <fmt/format.h>

#include "base/release.h"
#include "service/api/routes.h"
#include "service/clerks/password.h"

namespace pledger::service {
namespace {

using nlohmann::json;

json party_json(const Context& context) {
  const notes::Member* self = context.wallet.follower().self();
  if (self == nullptr) return nullptr;
  json party = member_json(*self);
  // To a wallet with a key that has been replaced, the member is locked for good.
  party["locked"] = !context.wallet.follower().check_key();
  return party;
}

json session_json(const Context& context, const Clerk& clerk,
                  const std::optional<std::string>& secret) {
  json roles = json::array();
  for (const Role role : kAllRoles) {
    if (clerk.may(role)) roles.push_back(to_string(role));
  }
  const std::optional<std::string> lag = context.health.lag();
  json shown = {
      {"name", clerk.name},
      {"roles", std::move(roles)},
      {"party", party_json(context)},
      {"ledger", {{"name", context.setup.charter.name}, {"test", context.setup.charter.test}}},
      {"release", release()},
      {"hosted", context.setup.hosting.has_value()},
      {"restored", context.restore.is_unconfirmed()},
      {"recovered", !context.wallet.losses().check_confirmed()},
      {"feed", context.wallet.follower().progress().is_light ? "light" : "full"},
      {"behind", lag ? json(*lag) : json()},
      {"csrf_token", secret ? json(Sessions::csrf_token(*secret)) : json()}};
  if (const uint64_t removed_ms = context.audit_trail.last_removed_ms(clerk.name))
    shown["namesake_removed_at"] = time_text(removed_ms);
  if (clerk.signs_on()) shown["signs_on"] = true;
  return shown;
}

// Empty unless the clerk may sign in with a password.
std::string password_hash_of(const Context& context, const std::string& name) {
  const Clerk* clerk = context.staff.find(name);
  return clerk != nullptr && context.sign_on.takes_password_of(*clerk) ? clerk->password_hash : "";
}

Error wrong_password(const Context& context) {
  Error error{"bad_credentials", "the name or the password is wrong"};
  if (const auto* settings = context.sign_on.settings(); settings && !settings->keep_passwords) {
    error.message +=
        ". Only `admin` has a password here, and others sign in with their company's account";
  }
  return error;
}

// Calls `then(clerk, hash of new_password)` if `password` is that clerk's.
template <class Then>
Result<> with_password(Context& context, const Call::Ptr& call, const std::string& name,
                       std::string password, std::optional<std::string> new_password, Then then) {
  const auto earlier = context.authenticator.earlier_sign_in(call->request, name);
  const bool is_familiar = earlier || call->clerk.name == name;
  std::string source(is_familiar ? Throttle::kFamiliar : call->request.client_host);
  if (earlier) source = context.throttle.source_of_browser(name, *earlier);
  const Slots& slots = is_familiar ? context.password_slots : context.stranger_password_slots;
  // An attempt that cannot be checked is not counted.
  if (const auto slot = slots.take(); !slot) {
    note_sign_in(context, *call, name, "password", slot.error().code);
    return fail(slot.error());
  }
  if (const auto pause = context.throttle.admit(name, source); pause.count() > 0) {
    note_sign_in(context, *call, name, "password", "throttled");
    call->send_error({"throttled", fmt::format("too many attempts: wait {} s", pause.count())}, {},
                     {{"Retry-After", std::to_string(pause.count())}});
    return {};
  }
  const std::string hash = password_hash_of(context, name);
  const auto verify = [=]() -> std::optional<std::string> {
    if (!password_matches(hash, password)) return std::nullopt;
    return new_password ? hash_password(*new_password) : hash;
  };
  return context.offload(
      context.setup.hashing, slots, call, verify,
      [&context, call, name, source, hash, then](std::optional<std::string> new_hash) -> Result<> {
        // The clerk may have been removed, or given another password, while it was checked.
        const Clerk* clerk = context.staff.find(name);
        if (!new_hash || !clerk || password_hash_of(context, name) != hash) {
          context.throttle.on_failure(name, source);
          note_sign_in(context, *call, name, "password", "bad_credentials");
          PLEDGER_TRY(context.restore.check_confirmed());
          return fail(wrong_password(context));
        }
        context.throttle.on_success(name, source);
        return then(*clerk, *new_hash);
      });
}

Result<> sign_in(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(check_is_from_no_form(*call));
  Input body = body_of(*call);
  const auto name = normalise_clerk_name(body.text("name"));
  const std::string password = body.text("password");
  PLEDGER_TRY(body.check());
  if (!name) {
    note_sign_in(context, *call, "", "password", "bad_credentials");
    return fail(wrong_password(context));
  }
  return with_password(context, call, *name, password, std::nullopt,
                       [&context, call](const Clerk& clerk, const std::string&) {
                         open_session(context, call, clerk, "password");
                         return Result<>();
                       });
}

Result<> show_session(Context& context, const Call::Ptr& call) {
  call->reply(
      session_json(context, call->clerk, context.authenticator.session_secret(call->request)));
  return {};
}

// A session that has ended already is no error, so the call may arrive twice.
Result<> sign_out(Context& context, const Call::Ptr& call) {
  const Result<Clerk> caller = context.authenticator.identify(call->request);
  if (!caller && caller.error().code != "not_signed_in") return fail(caller.error());
  if (const auto secret = context.authenticator.session_secret(call->request)) {
    context.sessions.end(*secret);
    call->clerk = caller.value_or(Clerk());
    if (caller) context.audit_trail.intake()->note(call->event(EventType::signed_out));
  }
  context.reply_when_handed_over(call, json::object(), context.authenticator.set_cookie(""));
  return {};
}

Result<> change_password(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const std::string password = body.text("password");
  const std::string new_password = body.text("new_password");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(check_new_password(new_password));
  PLEDGER_TRY(check_caught_up(context));  // In an old image, the password may be a stolen one.
  return with_password(context, call, call->clerk.name, password, new_password,
                       [&context, call](Clerk clerk, const std::string& new_hash) -> Result<> {
                         clerk.password_hash = new_hash;
                         PLEDGER_TRY(context.staff.update(clerk));
                         context.sessions.end_all_of(clerk.name, "your password was changed");
                         context.reply_to_change_of_access(
                             call, call->event(EventType::password_changed, clerk.name),
                             "changed their own password", json::object());
                         return {};
                       });
}

}  // namespace

Result<> check_is_from_no_form(const Call& call) {
  const auto type = net::find_header(call.request.headers, "Content-Type");
  if (type && type->starts_with("application/json")) return {};
  return fail("bad_request", "send `Content-Type: application/json`");
}

void note_sign_in(Context& context, const Call& call, const std::string& name, const char* method,
                  const std::string& failure) {
  SecurityEvent event =
      call.event(failure.empty() ? EventType::sign_in_succeeded : EventType::sign_in_failed);
  event.clerk = context.staff.find(name) != nullptr ? name : "";
  event.method = method;
  event.reason = failure;
  context.audit_trail.intake()->note(std::move(event));
}

void open_session(Context& context, const Call::Ptr& call, const Clerk& clerk, const char* method) {
  note_sign_in(context, *call, clerk.name, method);
  const std::string secret = context.sessions.begin(clerk.name);
  net::Headers cookies = context.authenticator.set_cookie(secret);
  cookies.push_back(
      context.authenticator.mark_familiar(clerk.name, context.throttle.number_sign_in(clerk.name)));
  context.reply_when_handed_over(
      call, session_json(context, context.sign_on.as_allowed(clerk), secret), cookies);
}

Routes session_routes() {
  return {repeatable({"POST", "/v1/session", Anyone{}, sign_in}),
          {"GET", "/v1/session", AnyClerk{}, show_session},
          repeatable({"DELETE", "/v1/session", Anyone{}, sign_out}),
          {"PUT", "/v1/session/password", AnyClerk{}, change_password}};
}

}  // namespace pledger::service
