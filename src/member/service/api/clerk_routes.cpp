// An administrator's care of clerks, their roles, passwords and tokens.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "service/api/routes.h"
#include "service/clerks/password.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxTrailEntries = 1'000;

// What is absent stays as it is.
struct Change {
  std::optional<std::vector<Role>> roles;
  std::optional<std::string> password;
};

json clerk_json(const Clerk& clerk) {
  json roles = json::array();
  for (const Role role : clerk.roles) roles.push_back(to_string(role));
  json shown = {{"name", clerk.name},
                {"roles", std::move(roles)},
                {"has_password", !clerk.password_hash.empty() && !clerk.signs_on()},
                {"has_token", clerk.token.has_value()}};
  if (clerk.signs_on()) shown["signs_on"] = true;
  return shown;
}

std::string roles_text(const Clerk& clerk) {
  const auto name = [](std::string* text, Role role) { *text += to_string(role); };
  return clerk.roles.empty() ? "none" : absl::StrJoin(clerk.roles, ", ", name);
}

std::string describe_update(const Clerk& before, const Clerk& after) {
  std::string password = "set a new password for " + after.name;
  const bool has_new_password = before.password_hash != after.password_hash;
  if (has_new_password && before.roles == after.roles) return password;
  return fmt::format("changed the roles of {} from ({}) to ({}){}", after.name, roles_text(before),
                     roles_text(after), has_new_password ? ", and " + password : "");
}

SecurityEvent change_of_roles(const Call& call, EventType type, const Clerk& clerk) {
  SecurityEvent change = call.event(type, clerk.name);
  change.roles.emplace();
  for (const Role role : clerk.roles) change.roles->emplace_back(to_string(role));
  return change;
}

Result<Clerk> named(const Context& context, const Call& call) {
  const Clerk* clerk = context.staff.find(normalise_clerk_name(call.parameter).value_or(""));
  if (clerk == nullptr) return fail("not_found", "no clerk has this name");
  return *clerk;
}

bool gains_role_or_token(const Clerk& before, const Clerk& after) {
  const auto is_gained = [&](Role role) { return after.may(role) && !before.may(role); };
  return std::ranges::any_of(kAllRoles, is_gained) || (after.token && after.token != before.token);
}

Result<> check_allowed(Context& context, const Call& call, const Clerk& before,
                       const Clerk& after) {
  if (before.signs_on() && !after.password_hash.empty()) {
    return fail(
        "not_allowed",
        "this clerk signs on, so its roles and credentials come from the identity provider");
  }
  if (before.name == kFirstAdministrator && context.sign_on.settings() != nullptr &&
      !after.can_act_as(Role::administer)) {
    return fail("last_administrator",
                "`admin` stays an administrator, for the day that the identity provider fails");
  }
  if (gains_role_or_token(before, after)) PLEDGER_TRY(check_may_give_access(context));
  // Even a restored store may be an old image of one, and no confirmation shows a password.
  if (after.password_hash != before.password_hash && !after.password_hash.empty()) {
    PLEDGER_TRY(check_caught_up(context));
  }
  const Result<bool> is_guarded = has_safeguard(context);
  PLEDGER_TRY(is_guarded);
  if (!*is_guarded) return {};
  PLEDGER_TRY(context.staff.check_update(after));  // A call that fails must use up no consent.
  return context.consents.require(call.clerk.name, before, after);
}

Result<Change> read_change(Input& body) {
  const auto names = body.optional_texts("roles");
  Change change{.password = body.optional_text("password")};
  PLEDGER_TRY(body.check());
  if (change.password) PLEDGER_TRY(check_new_password(*change.password));
  if (!names) return change;
  return parse_roles(*names).map([&](std::vector<Role> roles) {
    change.roles = std::move(roles);
    return change;
  });
}

// Hashes the change's password, then calls `then(apply)`, where `apply(clerk)` makes the change.
template <class Then>
Result<> prepare(Context& context, const Call::Ptr& call, const Change& change, Then then) {
  return context.offload(
      context.setup.hashing, context.password_slots, call,
      [change] { return change.password ? hash_password(*change.password) : ""; },
      [change, then](const std::string& hash) -> Result<> {
        return then([&](Clerk clerk) {
          if (change.roles) clerk.roles = *change.roles;
          if (change.password) clerk.password_hash = hash;
          return clerk;
        });
      });
}

Result<> list(Context& context, const Call::Ptr& call) {
  json clerks = json::array();
  for (const auto& [name, clerk] : context.staff.all()) clerks.push_back(clerk_json(clerk));
  context.reply_when_durable(
      call, {{"clerks", std::move(clerks)}, {"recorded", context.marks.are_recorded()}});
  return {};
}

Result<> add(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto name = normalise_clerk_name(body.text("name"));
  const auto change = read_change(body);
  PLEDGER_TRY(change);
  PLEDGER_TRY(name);
  return prepare(context, call, *change, [&context, call, name](auto apply) -> Result<> {
    const Clerk clerk = apply(Clerk{.name = *name});
    PLEDGER_TRY(context.staff.check_add(*name));
    PLEDGER_TRY(check_allowed(context, *call, {.name = *name}, clerk));
    PLEDGER_TRY(context.staff.add(clerk));
    context.reply_to_change_of_access(
        call, change_of_roles(*call, EventType::clerk_added, clerk),
        fmt::format("added {} with the roles ({}) and {} password", clerk.name, roles_text(clerk),
                    clerk.password_hash.empty() ? "no" : "a"),
        clerk_json(clerk), 201);
    return {};
  });
}

Result<> update(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto change = read_change(body);
  PLEDGER_TRY(change);
  return prepare(context, call, *change, [&context, call](auto apply) -> Result<> {
    const auto before = named(context, *call);
    PLEDGER_TRY(before);
    const Clerk clerk = apply(*before);
    PLEDGER_TRY(check_allowed(context, *call, *before, clerk));
    PLEDGER_TRY(context.staff.update(clerk));
    if (clerk.password_hash != before->password_hash) {
      context.sessions.end_all_of(clerk.name, "an administrator set a new password for you");
    }
    const bool keeps_password = clerk.password_hash == before->password_hash;
    const bool changes_roles = keeps_password || clerk.roles != before->roles;
    const SecurityEvent new_password = call->event(EventType::password_changed, clerk.name);
    if (changes_roles && !keeps_password) context.audit_trail.add_to_next_entry(new_password);
    context.reply_to_change_of_access(
        call,
        changes_roles ? change_of_roles(*call, EventType::clerk_changed, clerk) : new_password,
        describe_update(*before, clerk), clerk_json(clerk));
    return {};
  });
}

Result<> remove(Context& context, const Call::Ptr& call) {
  const auto clerk = named(context, *call);
  PLEDGER_TRY(clerk);
  PLEDGER_TRY(check_allowed(context, *call, *clerk, {.name = clerk->name}));
  PLEDGER_TRY(context.staff.remove(clerk->name));
  context.sessions.end_all_of(clerk->name, "an administrator removed your access");
  context.sign_on.end_tokens_of(clerk->name);
  context.reply_to_change_of_access(call, call->event(EventType::clerk_removed, clerk->name),
                                    std::string(AuditTrail::kRemoved) + clerk->name,
                                    json::object());
  return {};
}

Result<> set_token(Context& context, const Call::Ptr& call, std::optional<std::string> token) {
  const auto before = named(context, *call);
  PLEDGER_TRY(before);
  Clerk clerk = *before;
  clerk.token = token ? std::optional(hash_token(*token)) : std::nullopt;
  PLEDGER_TRY(check_allowed(context, *call, *before, clerk));
  PLEDGER_TRY(context.staff.update(clerk));
  // While the answer waits for its mark, the ledger may show that this store was put back.
  const auto check_holds = [&context, hash = clerk.token] {
    return hash && context.staff.find(*hash) == nullptr ? context.restore.check_confirmed()
                                                        : Result<>();
  };
  context.reply_to_change_of_access(
      call, call->event(token ? EventType::token_issued : EventType::token_revoked, clerk.name),
      (token ? "issued a new token to " : "revoked the token of ") + clerk.name,
      token ? json{{"token", *token}} : json::object(), 200, check_holds);
  return {};
}

Result<> issue_token(Context& context, const Call::Ptr& call) {
  return set_token(context, call, random_token());
}

Result<> revoke_token(Context& context, const Call::Ptr& call) {
  return set_token(context, call, std::nullopt);
}

Result<> list_audit_trail(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const uint64_t before = query.number("before", 1, INT64_MAX).value_or(UINT64_MAX);
  const size_t limit = query.number("limit", 1, kMaxTrailEntries).value_or(50);
  PLEDGER_TRY(query.check());
  const auto found = context.audit_trail.list(before, limit);
  PLEDGER_TRY(found);
  json entries = json::array();
  for (const AuditTrail::Entry& entry : *found) {
    entries.push_back({{"number", entry.number},
                       {"time", time_text(entry.unix_time_ms)},
                       {"clerk", entry.clerk.empty() ? json() : json(entry.clerk)},
                       {"action", entry.action}});
  }
  const bool has_older = !found->empty() && found->back().number > 1;
  context.reply_when_durable(call,
                             {{"entries", std::move(entries)},
                              {"next_before", has_older ? json(found->back().number) : json()}});
  return {};
}

}  // namespace

Result<bool> has_safeguard(const Context& context) {
  if (context.approvals.threshold()) return true;
  // The operator ends approvals when no approver can sign in, and the clerks must then be mended.
  constexpr uint64_t kTimeToMendMs = std::chrono::milliseconds(std::chrono::days(1)).count();
  const auto ended_ms = context.audit_trail.approvals_ended_ms();
  if (ended_ms && context.loop.unix_time_ms() < *ended_ms + kTimeToMendMs) return false;
  for (const auto& plugin : context.plugins.all()) {
    if (Result<bool> has = plugin->has_safeguard(context); !has || *has) return has;
  }
  return false;
}

Routes clerk_routes() {
  return {{"GET", "/v1/clerks", Role::administer, list},
          {"POST", "/v1/clerks", Role::administer, add},
          {"PATCH", "/v1/clerks/{name}", Role::administer, update},
          {"DELETE", "/v1/clerks/{name}", Role::administer, remove},
          without_body({"POST", "/v1/clerks/{name}/token", Role::administer, issue_token}),
          {"DELETE", "/v1/clerks/{name}/token", Role::administer, revoke_token},
          with_query({"GET", "/v1/audit-trail", Role::administer, list_audit_trail})};
}

}  // namespace pledger::service
