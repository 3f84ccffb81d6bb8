// Whether each file must come with the count and the total that its source gives.
#include "contracts/pool/api/imports/import_profiles.h"
#include "contracts/pool/api/plugin.h"
#include "service/api/input.h"

namespace pledger::service {
namespace {

Result<> show_import_policy(Context& context, const Call::Ptr& call) {
  return ImportProfiles(context.wallet.store()).requires_figures().map([&](bool are_required) {
    context.reply_when_durable(call, {{"requires_figures", are_required}});
  });
}

// A required count and total catch a row that is no request, but looks like one. This is off by
// default, since a clerk's own sheet has no source to take them from. Turn it on where every file
// comes from an accounting system. See journal/odd-rows.md.
Result<> set_import_policy(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  if (!body.has("requires_figures")) return fail("bad_request", "`requires_figures` is needed");
  const bool are_required = body.flag("requires_figures");
  PLEDGER_TRY(body.check());
  ImportProfiles profiles(context.wallet.store());
  const Result<bool> were_required = profiles.requires_figures();
  PLEDGER_TRY(were_required);
  if (*were_required && !are_required) {
    PLEDGER_TRY(context.consents.require(call->clerk.name, "stop requiring figures with files"));
  }
  profiles.set_requires_figures(are_required);
  context.reply_to_change_of_access(
      call, are_required ? "required figures with files" : "stopped requiring figures with files",
      {{"requires_figures", are_required}});
  return {};
}

}  // namespace

Result<bool> PoolPlugin::agrees_with_policy(Context& context, Input& stated) const {
  const bool repays = engine_of(context).lending().repays_unasked();
  const bool agrees = !stated.has("repay_unasked") || stated.flag("repay_unasked") == repays;
  if (!stated.has("requires_figures")) return agrees;
  return ImportProfiles(context.wallet.store()).requires_figures().map([&](bool are_required) {
    return stated.flag("requires_figures") == are_required && agrees;
  });
}

Result<bool> PoolPlugin::has_safeguard(const Context& context) const {
  return ImportProfiles(context.wallet.store()).requires_figures();
}

Routes import_policy_routes() {
  return {{"GET", "/v1/import-policy", AnyClerk{}, show_import_policy},
          {"PUT", "/v1/import-policy", Role::administer, set_import_policy}};
}

}  // namespace pledger::service
