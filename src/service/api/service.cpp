#include "service/api/service.h"

#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "service/api/routes.h"

namespace pledger::service {

Result<std::unique_ptr<Service>> Service::open(Setup setup, wallet::Ports ports) {
  std::unique_ptr<Service> service(new Service(setup.seed));
  std::unique_ptr<Context>& context = service->context_;
  Loop& loop = ports.loop;
  wallet::Proving& proving = ports.proving;
  Listeners& listeners = service->listeners_;
  ports.check_acts = consortium::check_acts;
  ports.listeners = {&listeners.auctions, &listeners.period_ends};
  auto wallet = wallet::Wallet::open(
      setup.seed, setup.validators, pool::pool_alone(), std::move(ports), {},
      {.on_outcome =
           [&context](const wallet::RequestState& state) {
             if (state.clerk.empty()) context->restore.on_unknown_request();
             context->imports.on_final(state);
           },
       .on_history = [&context](const wallet::HistoryEntry&) { context->events.on_history(); }});
  PLEDGER_TRY(wallet);
  service->wallet_ = std::move(*wallet);
  context =
      std::make_unique<Context>(std::move(setup), loop, *service->wallet_, proving, listeners);
  PLEDGER_TRY(listeners.auctions.attach(context->wallet.follower(), context->wallet.store()));
  PLEDGER_TRY(listeners.period_ends.attach(context->wallet.store()));
  PLEDGER_TRY(context->staff.load());
  PLEDGER_TRY(context->restore.load());
  context->wallet.when_ready([&context] { context->restore.on_caught_up(); });
  PLEDGER_TRY(context->desk.load());
  PLEDGER_TRY(context->imports.load());
  return service;
}

std::optional<net::HttpReply> Service::screen(const net::HttpRequest& head) const {
  return service::screen(context_->gate, head);
}

void Service::handle(net::HttpRequest request, std::unique_ptr<Channel> channel) {
  dispatch(*context_, std::make_shared<Call>(std::move(request), std::move(channel)));
}

}  // namespace pledger::service
