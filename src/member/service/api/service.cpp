#include "service/api/service.h"

#include "service/api/routes.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service {
namespace {

// A recovery can lose every sign that a store is an image. So a bank, whose clerks wire on its
// word, counts as having seen all that was lost only if its process ran all through.
bool is_sole_witness(const Context& context) {
  const notes::Member* self = context.wallet.follower().self();
  const bool is_bank = self != nullptr && self->role == notes::Role::bank;
  return context.restore.is_only_copy() && (!is_bank || context.restore.has_caught_up());
}

}  // namespace

Result<std::unique_ptr<Service>> Service::open(Setup setup, Plugins plugins, wallet::Ports ports) {
  std::unique_ptr<Service> service(new Service(std::move(plugins)));
  PLEDGER_TRY(service->start(std::move(setup), std::move(ports)));
  return service;
}

Result<> Service::start(Setup setup, wallet::Ports ports) {
  Loop& loop = ports.loop;
  wallet::Proving& proving = ports.proving;
  for (const auto& plugin : plugins_.all()) plugin->add_to(ports);
  auto wallet = wallet::Wallet::open(
      setup.seed, setup.validators, plugins_.make_contracts(), std::move(ports),
      {.max_pending = setup.max_pending,
       .check_may_act = [this] { return context_->restore.check_confirmed(); },
       .is_only_copy = [this] { return is_sole_witness(*context_); },
       .may_send = [this] { return !context_->restore.is_on_trial(); },
       .feed = setup.feed},
      {.on_outcome = [this](const wallet::RequestState& state) { on_outcome(state); },
       .on_hold_ended =
           [this](const wallet::RequestState& state) {
             for (const auto& plugin : plugins_.all()) plugin->on_hold_ended(state);
           },
       .on_tried_again =
           [this](const wallet::RequestState& state) {
             for (const auto& plugin : plugins_.all()) plugin->on_tried_again(state);
           },
       .on_history = [this](const wallet::HistoryEntry&) { context_->events.on_history(); },
       .on_other_store = [this] { context_->restore.on_others_request(); },
       .on_forgotten =
           [this](ledger::Position at) { context_->restore.on_forgotten_request(at); }});
  PLEDGER_TRY(wallet);
  wallet_ = std::move(*wallet);
  context_ = std::make_unique<Context>(std::move(setup), loop, *wallet_, proving, plugins_);
  PLEDGER_TRY(context_->audit_trail.load());
  PLEDGER_TRY(context_->recent_calls.load());
  PLEDGER_TRY(context_->staff.load());
  PLEDGER_TRY(context_->restore.load());
  PLEDGER_TRY(context_->sign_on.load());
  wallet_->when_ready([this] { context_->restore.on_caught_up(); });
  for (const Repair& restore : context_->setup.restores) PLEDGER_TRY(make_once(restore));
  PLEDGER_TRY(context_->handover.load(!context_->restore.is_unconfirmed()));
  PLEDGER_TRY(context_->approvals.load());
  for (const auto& plugin : plugins_.all()) PLEDGER_TRY(plugin->open(*context_));
  return {};
}

bool Service::awaits_confirmation() const { return context_->restore.is_unconfirmed(); }

void Service::on_outcome(const wallet::RequestState& state) {
  if (wallet_->ready()) context_->restore.on_past_read();
  for (const auto& plugin : plugins_.all()) plugin->on_outcome(state);
}

std::optional<net::HttpReply> Service::screen(const net::HttpRequest& head) const {
  return router_.screen(context_->authenticator, head);
}

// Every change waits alike, so the seal that it asks for shows a relay nothing of what is entered.
void Service::handle(net::HttpRequest request, std::unique_ptr<Channel> channel) {
  if (request.method == "GET" || !wallet_->clock().may_be_held_back())
    return dispatch(std::move(request), std::move(channel));
  wallet_->clock().after_next_seal(context_->lifetime.guard(
      [this, request = std::move(request), channel = std::move(channel)]() mutable {
        dispatch(std::move(request), std::move(channel));
      }));
}

void Service::dispatch(net::HttpRequest request, std::unique_ptr<Channel> channel) {
  // Any call to the API may depend on the date.
  if (wallet::LedgerClock& clock = wallet_->clock();
      request.path().starts_with("/v1/") && clock.is_worth_awaiting()) {
    return clock.await(context_->lifetime.guard(
        [this, request = std::move(request), channel = std::move(channel)]() mutable {
          dispatch(std::move(request), std::move(channel));
        }));
  }
  const auto route_call = [this](net::HttpRequest admitted, std::unique_ptr<Channel> its_channel) {
    router_.dispatch(*context_, std::move(admitted), std::move(its_channel));
    context_->handover.save();
  };
  const Route* route =
      context_->sign_on.settings() != nullptr ? router_.route_of(request) : nullptr;
  if (route != nullptr && context_->authenticator.needs_check(*route, request)) {
    return check_access_token(*context_, *route, std::move(request), std::move(channel),
                              route_call);
  }
  route_call(std::move(request), std::move(channel));
}

void Service::repair(const Repair& repair, std::unique_ptr<Channel> channel) {
  const auto call = std::make_shared<Call>(net::HttpRequest(), std::move(channel));
  const Result<> made = make_once(repair);
  made ? context_->reply_when_durable(call, nlohmann::json::object())
       : call->send_error(made.error());
}

Result<> Service::make_once(const Repair& repair) {
  constexpr const char* kMadeTable = "repairs.1";
  const auto made_before = wallet_->store().get(kMadeTable, encode(repair.id));
  PLEDGER_TRY(made_before);
  if (*made_before || context_->restore.is_outdated(repair)) return {};
  if (repair.administrator) {
    PLEDGER_TRY(context_->restore.reset_administrator(repair));
    context_->audit_trail.add(
        {.type = EventType::administrator_reset, .subject = kFirstAdministrator},
        AuditTrail::kResetAdministrator);
  }
  if (repair.ends_approvals) {
    context_->approvals.set_threshold(std::nullopt);
    context_->audit_trail.add({EventType::approvals_ended}, AuditTrail::kEndedApprovals);
  }
  if (repair.administrator || repair.ends_approvals) context_->restore.on_change_of_access();
  wallet_->store().put(kMadeTable, encode(repair.id), encode(true));
  return {};
}

}  // namespace pledger::service
