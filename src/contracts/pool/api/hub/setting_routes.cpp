// Switching the hub on and off.
#include "contracts/pool/api/hub/views.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::hub {
namespace {

json settings_json(const Hub& hub) {
  return {{"on", hub.share().is_on()}, {"accounts", accounts_json(hub.state().own_accounts)}};
}

// It has all that a file would say, since a consent holds for these words.
std::string in_words(std::span<const Account> accounts) {
  return service::to_text(accounts_json(accounts));
}

Result<> show_settings(Context& context, const Call::Ptr& call) {
  return hub_of(context).map(
      [&](Hub* hub) { context.reply_when_durable(call, settings_json(*hub)); });
}

// The hub is off by default, since a bank that has none must have its clerks told to wire. Turn it
// on once a program takes the orders. See journal/wire-orders.md.
Result<> switch_on(Hub& hub, const Call::Ptr& call) {
  Context& context = hub.context;
  Input body = body_of(*call);
  const std::optional<uint64_t> doubts_since_ms = body.time_ms("doubts_since");
  const auto accounts = read_accounts(body);
  PLEDGER_TRY(accounts);
  PLEDGER_TRY(hub.check_is_a_banks());
  if (accounts->empty()) return fail("bad_request", "`accounts` needs the one that wires go from");
  // No earlier release can then run on this store, and tell a clerk to wire what the hub does.
  if (pool::state_of(*context.wallet.follower().head())->format() < ledger::Format::v4) {
    return fail("old_format",
                "a payment hub needs format 4, and the banks have not yet passed the act "
                "`new-format` on this ledger");
  }
  const bool is_change = !hub.share().is_on() || *accounts != hub.state().own_accounts;
  const bool has_had_one = !hub.share().periods.empty();
  if (has_had_one && *accounts != hub.state().own_accounts) {
    PLEDGER_TRY(context.consents.require(
        call->clerk.name, "give the payment hub the accounts " + in_words(*accounts)));
  }
  hub.switch_on(*accounts, doubts_since_ms);
  is_change || doubts_since_ms
      ? context.reply_to_change_of_access(
            call, "had the payment hub wire from " + accounts->front().id(), settings_json(hub))
      : context.reply_when_recorded(call, settings_json(hub));
  return {};
}

Result<> switch_off(Hub& hub, const Call::Ptr& call) {
  if (!hub.share().is_on()) {
    hub.context.reply_when_recorded(call, settings_json(hub));
    return {};
  }
  PLEDGER_TRY(hub.context.consents.require(call->clerk.name, "stop using the payment hub"));
  hub.switch_off();
  hub.context.reply_to_change_of_access(call, "stopped using the payment hub", settings_json(hub));
  return {};
}

}  // namespace

service::Routes setting_routes() {
  using service::repeatable;
  using service::Role;
  return {{"GET", "/v1/hub", service::AnyClerk{}, show_settings},
          repeatable({"PUT", "/v1/hub", Role::administer, with_hub<switch_on>}),
          repeatable({"DELETE", "/v1/hub", Role::administer, with_hub<switch_off>})};
}

}  // namespace pledger::hub
