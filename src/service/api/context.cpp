#include "service/api/context.h"

namespace pledger::service {

Context::Context(Setup setup, Loop& loop, wallet::Wallet& wallet, wallet::Proving& proving,
                 Listeners& listeners)
    : setup(std::move(setup)),
      loop(loop),
      wallet(wallet),
      proving(proving),
      listeners(listeners),
      auctioneer(notes::spending_key(this->setup.seed), wallet, proving, listeners.auctions),
      staff(wallet.store()),
      consents(loop, staff),
      sessions(loop),
      throttle(loop),
      gate(staff, sessions, this->setup.seed),
      waiters(loop),
      desk(loop, wallet, [this](const Ticket& ticket) { on_final(ticket); }),
      imports(loop, desk, wallet),
      events(loop, wallet, gate) {}

void Context::on_final(const Ticket& ticket) {
  waiters.on_final(ticket);
  imports.on_final(ticket);
}

void Context::reply_when_durable(Call::Ptr call, nlohmann::json body, unsigned status) {
  wallet.store().when_durable(
      [call = std::move(call), body = std::move(body), status] { call->reply(body, status); });
}

}  // namespace pledger::service
