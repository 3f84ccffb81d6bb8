// Confirming a restored wallet's clerks and policy, and deciding on what its old credentials began.
#include "service/api/lookalikes.h"
#include "service/api/open_requests.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxStaffBytes = Staff::kMaxClerks * 200;

Result<std::map<std::string, std::vector<Role>>> read_clerks(std::vector<Input> listed) {
  std::map<std::string, std::vector<Role>> clerks;
  for (Input& clerk : listed) {
    const std::string name = clerk.text("name");
    const auto roles =
        parse_roles(clerk.optional_texts("roles").value_or(std::vector<std::string>()));
    PLEDGER_TRY(clerk.check());
    PLEDGER_TRY(roles);
    clerks[name] = *roles;
  }
  return clerks;
}

Result<std::vector<UnfinishedFile>> unfinished_files(const Context& context) {
  std::vector<UnfinishedFile> files;
  for (const auto& plugin : context.plugins.all()) PLEDGER_TRY(plugin->add_unfinished(files));
  return files;
}

Result<> list_unconfirmed(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(check_caught_up(context));
  json files = json::array();
  if (context.restore.is_unconfirmed()) {
    const auto unfinished = unfinished_files(context);
    PLEDGER_TRY(unfinished);
    for (const UnfinishedFile& file : *unfinished) {
      files.push_back({{"name", file.name}, {"entered_by", file.clerk}});
    }
  }
  const auto passwords = context.staff.awaiting_passwords();
  PLEDGER_TRY(passwords);
  return list_open(context, call, context.wallet.unconfirmed_entries(),
                   {{"files", files}, {"passwords", *passwords}});
}

bool may_still(Role role, const Context& context, const std::string& name, uint64_t since_ms) {
  const Clerk* clerk = context.staff.find(name);
  return clerk != nullptr && clerk->may(role) &&
         !context.audit_trail.was_removed_since(name, since_ms);
}

bool either_half_may_repeat(const wallet::Wallet& wallet, const wallet::Request& request) {
  const wallet::RecordView record = wallet.find_unsealed(request.operation, request.ref);
  return may_repeat_a_forgotten_one(wallet, request) ||
         (record && record->second &&
          may_repeat_a_forgotten_one(wallet, record->second->request()));
}

// Whether the clerks and the policy that are now in force would have let it get as far as it has.
bool would_pass_today(const Context& context, const RequestState& state) {
  if (state.clerk == wallet::kWalletsOwnName) return true;
  if (!state.approver.empty())
    return may_still(Role::approve, context, state.approver, state.entered_ms);
  return may_still(Role::enter, context, state.clerk, state.entered_ms) &&
         !either_half_may_repeat(context.wallet, state.request) &&
         (state.is_held || !context.approvals.is_needed_for(state.request));
}

// The administrator restates the clerks and the policy, so that the confirmation holds for what
// they looked at and nothing else.
Result<> confirm_restore(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto clerks = read_clerks(body.objects("clerks", Staff::kMaxClerks));
  const bool withdraws = body.flag("withdraw_requests");
  bool plugins_agree = true;
  for (const auto& plugin : context.plugins.all()) {
    const Result<bool> agrees = plugin->agrees_with_policy(context, body);
    PLEDGER_TRY(agrees);
    plugins_agree &= *agrees;
  }
  const auto threshold = read_threshold(body);
  PLEDGER_TRY(threshold);
  PLEDGER_TRY(clerks);
  // Catching up could otherwise find the restore again, and end the credentials issued meanwhile.
  if (!context.wallet.ready()) return fail("catching_up", "confirm once the wallet has caught up");
  const auto is_same = [](const auto& stated, const auto& held) {
    return stated.first == held.first && stated.second == held.second.roles;
  };
  if (!plugins_agree || *threshold != context.approvals.threshold() ||
      !std::ranges::equal(*clerks, context.staff.all(), is_same)) {
    return fail("conflict", "these are not the clerks, roles and policy that are in force");
  }
  // The trail's entry dates a restore, and ends every earlier order to wire.
  if (!context.restore.is_unconfirmed()) {
    context.reply_when_recorded(call, json::object());
    return {};
  }
  const auto files = unfinished_files(context);
  PLEDGER_TRY(files);
  PLEDGER_TRY(context.restore.confirm());
  context.wallet.confirm_entries(
      [&](const RequestState& state) { return !withdraws && would_pass_today(context, state); },
      call->clerk.name);
  for (const UnfinishedFile& file : *files) {
    if (withdraws || !may_still(Role::enter, context, file.clerk, file.entered_ms)) {
      context.approvals.withdraw_rest_of(file.id, call->clerk.name);
    }
  }
  context.reply_to_change_of_access(call, call->event(EventType::restore_confirmed),
                                    AuditTrail::kConfirmedRestore, json::object());
  return {};
}

}  // namespace

// A restored store has ended all its old credentials, so its caller is the operator's choice.
Result<> check_may_give_access(const Context& context) {
  return context.restore.is_unconfirmed() ? Result<>() : check_caught_up(context);
}

Routes restore_routes() {
  return {with_query({"GET", "/v1/restore/requests", Role::administer, list_unconfirmed}),
          {"POST", "/v1/restore/confirm", Role::administer, confirm_restore, kMaxStaffBytes}};
}

}  // namespace pledger::service
