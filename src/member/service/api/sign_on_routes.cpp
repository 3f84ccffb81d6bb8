// Signing in through the party's identity provider, and an administrator's choice of it.
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxRedirectBytes = 512;

json sign_on_json(const Context& context) {
  const sign_on::Settings* settings = context.sign_on.settings();
  return {{"settings", settings != nullptr ? to_json(*settings) : json()},
          {"has_secret", settings != nullptr && !settings->client_secret.empty()},
          {"paused", context.sign_on.is_paused()}};
}

bool has_local_approver_besides(const Context& context, const std::string& name) {
  return std::ranges::any_of(context.staff.all(), [&](const auto& named) {
    return named.first != name && !named.second.signs_on() &&
           named.second.can_act_as(Role::approve);
  });
}

Result<> require_consent_if_guarded(Context& context, const Call& call, const std::string& change) {
  const Result<bool> is_guarded = has_safeguard(context);
  PLEDGER_TRY(is_guarded);
  const Result<> allowed =
      *is_guarded ? context.consents.require(call.clerk.name, change) : Result<>();
  context.handover.save();
  return allowed;
}

// With a wrong setting nobody could then consent to putting it right.
Result<> check_keeps_an_approver(const Context& context, const Call& call,
                                 const sign_on::Settings& wanted) {
  if ((wanted.keep_passwords && !wanted.needs_second_factor()) || context.sign_on.has_approvers() ||
      !has_safeguard(context).value_or(true) ||
      !has_local_approver_besides(context, call.clerk.name)) {
    return {};
  }
  return fail("not_allowed",
              "no password could then approve, and no approver has signed on yet. Keep the "
              "passwords, and require no second factor, until one has");
}

// It runs once the provider has answered, by when anything may have changed.
Result<> check_may_set(Context& context, const Call& call, const sign_on::Settings& wanted) {
  PLEDGER_TRY(call.check_rights_hold());
  PLEDGER_TRY(check_caught_up(context));
  PLEDGER_TRY(context.restore.check_confirmed());
  const Clerk* local = context.staff.find(kFirstAdministrator);
  if (local == nullptr || !local->can_act_as(Role::administer)) {
    return fail(
        "last_administrator",
        "first make `admin` an administrator with a password, for the day that the provider fails");
  }
  // A new secret gives nobody access, and with an expired one no approver could consent.
  const sign_on::Settings* current = context.sign_on.settings();
  if (current != nullptr && in_words(*current) == in_words(wanted)) return {};
  PLEDGER_TRY(check_keeps_an_approver(context, call, wanted));
  PLEDGER_TRY(require_consent_if_guarded(context, call, "set the sign-on to " + in_words(wanted)));
  // They were given by the roles of the old mapping.
  context.consents.forget_all();
  return {};
}

Result<> show_sign_on(Context& context, const Call::Ptr& call) {
  context.reply_when_durable(call, sign_on_json(context));
  return {};
}

Result<> set_sign_on(Context& context, const Call::Ptr& call) {
  const auto wanted = sign_on::read_settings(body_of(*call), context.sign_on.settings());
  PLEDGER_TRY(wanted);
  PLEDGER_TRY(check_caught_up(context));
  context.sign_on.change(
      *wanted, call->event({}),
      [&context, call, wanted] { return check_may_set(context, *call, *wanted); },
      [&context, call](const Result<>& changed) {
        if (!changed) return call->send_error(changed.error());
        context.reply_to_change_of_access(
            call, call->event(EventType::sign_on_changed),
            "set the sign-on to " + in_words(*context.sign_on.settings()), sign_on_json(context));
      });
  return {};
}

Result<> end_sign_on(Context& context, const Call::Ptr& call) {
  if (context.sign_on.settings() == nullptr) {
    context.reply_when_recorded(call, sign_on_json(context));
    return {};
  }
  PLEDGER_TRY(check_caught_up(context));
  std::string change =
      "switch the sign-on off, which removes its clerks and lets old passwords work again";
  if (!has_local_approver_besides(context, call->clerk.name))
    change += ", and leaves no other approver";
  PLEDGER_TRY(require_consent_if_guarded(context, *call, change));
  const SecurityEvent event = call->event(EventType::sign_on_changed);
  PLEDGER_TRY(context.sign_on.switch_off(event));
  context.reply_to_change_of_access(call, event, "switched the sign-on off", sign_on_json(context));
  return {};
}

Result<> show_offer(Context& context, const Call::Ptr& call) {
  call->reply({{"offered", context.sign_on.settings() != nullptr}});
  return {};
}

// The provider sends a code only to an address that was registered with it.
Result<> begin_sign_on(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(context.restore.check_confirmed());
  Input body = body_of(*call);
  const std::string redirect_uri = body.text("redirect_uri");
  PLEDGER_TRY(body.check());
  if (redirect_uri.size() > kMaxRedirectBytes || !sign_on::origin_of(redirect_uri)) {
    return fail("bad_request", "`redirect_uri` must be an HTTPS address of at most 512 characters");
  }
  PLEDGER_TRY(context.sign_on.check_in_force());
  context.sign_on.provider()->with_metadata(
      "", [&context, call, redirect_uri](const auto& metadata) {
        if (!metadata) return call->send_error(metadata.error());
        const sign_on::Settings& settings = *context.sign_on.settings();
        const auto attempt = sign_on::Attempt::begin(context.setup.seed, settings, redirect_uri,
                                                     context.loop.unix_time_ms());
        call->reply({{"url", attempt.url(settings, **metadata)}, {"ticket", attempt.ticket}});
      });
  return {};
}

void refuse_sign_on(Context& context, Call& call, const Error& error,
                    const std::string& name = "") {
  note_sign_in(context, call, name, "provider", error.code);
  call.send_error(error);
}

void on_redeemed(Context& context, const Call::Ptr& call,
                 const Result<sign_on::Identity>& identity) {
  if (!identity) return refuse_sign_on(context, *call, identity.error());
  SecurityEvent occasion = call->event({});
  occasion.method = "provider";
  const Result<Clerk> clerk = context.sign_on.check_in_force().and_then(
      [&] { return context.sign_on.admit(*identity, check_caught_up(context), occasion); });
  context.consents.forget_lapsed();
  if (!clerk)
    return refuse_sign_on(context, *call, clerk.error(),
                          context.sign_on.name_of(*identity).value_or(""));
  // A session has all its clerk's roles, so it must not rest on a token that grants fewer.
  if (clerk->roles != context.staff.find(clerk->name)->roles) {
    return refuse_sign_on(context, *call,
                          {"bad_credentials", "your groups have just changed: sign in again"},
                          clerk->name);
  }
  open_session(context, call, *clerk, "provider");
}

Result<> finish_sign_on(Context& context, const Call::Ptr& call) {
  if (const Result<> confirmed = context.restore.check_confirmed(); !confirmed) {
    refuse_sign_on(context, *call, confirmed.error());
    return {};
  }
  PLEDGER_TRY(check_is_from_no_form(*call));
  Input body = body_of(*call);
  const std::string ticket = body.text("ticket");
  const std::string state = body.text("state");
  const std::string code = body.text("code");
  PLEDGER_TRY(body.check());
  auto attempt = context.sign_on.check_in_force().and_then([&] {
    return sign_on::Attempt::resume(context.setup.seed, *context.sign_on.settings(), ticket, state,
                                    context.loop.unix_time_ms());
  });
  if (!attempt) {
    refuse_sign_on(context, *call, attempt.error());
    return {};
  }
  context.sign_on.provider()->redeem(std::move(*attempt), code,
                                     [&context, call](const Result<sign_on::Identity>& identity) {
                                       on_redeemed(context, call, identity);
                                     });
  return {};
}

}  // namespace

void check_access_token(Context& context, const Route& route, net::HttpRequest request,
                        std::unique_ptr<Channel> channel,
                        Callback<net::HttpRequest, std::unique_ptr<Channel>> then) {
  const std::string token = bearer_token_in(request).value();
  const SecurityEvent occasion{.type = EventType::credential_refused,
                               .address = request.client_host,
                               .route = route.method + " " + route.path,
                               .method = "access_token"};
  auto judge =
      [&context, token, occasion, request = std::move(request), channel = std::move(channel),
       then = std::move(then)](const Result<sign_on::Provider::Published>& metadata) mutable {
        Result<> admitted = metadata.and_then([&](const auto& known) {
          return context.sign_on.admit_token(token, *known, check_caught_up(context), occasion);
        });
        context.consents.forget_lapsed();
        if (admitted) return then(std::move(request), std::move(channel));
        Error& error = admitted.error();
        if (error.code == "bad_credentials" || error.code == "restored")
          error.code = "not_signed_in";
        SecurityEvent refusal = occasion;
        refusal.reason = error.code;
        context.audit_trail.intake()->note(std::move(refusal));
        Call({}, std::move(channel)).send_error(error);
      };
  if (const Result<> in_force = context.sign_on.check_in_force(); !in_force)
    return judge(fail(in_force.error()));
  context.sign_on.provider()->with_metadata(token, std::move(judge));
}

Routes sign_on_routes() {
  return {{"GET", "/v1/sign-on", Role::administer, show_sign_on},
          {"PUT", "/v1/sign-on", Role::administer, set_sign_on},
          {"DELETE", "/v1/sign-on", Role::administer, end_sign_on},
          {"GET", "/v1/session/provider", Anyone{}, show_offer},
          repeatable({"POST", "/v1/session/provider/begin", Anyone{}, begin_sign_on}),
          {"POST", "/v1/session/provider/finish", Anyone{}, finish_sign_on}};
}

}  // namespace pledger::service
