#include "contracts/pool/api/payment_waits.h"

#include "contracts/pool/api/plugin.h"

namespace pledger::service {

Instant PaymentWaits::since(const wallet::RequestRecord& record) const {
  const pool::Pairs::Link* link = engine_of(context_).pairs().link_of(record.ticket());
  if (link == nullptr) return record.pending_since;
  const bool is_drawing = link->stage == pool::Pairs::Stage::drawing;
  if (is_drawing && context_.wallet.held().contains(link->draw)) return context_.loop.now();
  const auto decided = draws_decided_.find(record.request().ref);
  return decided != draws_decided_.end() ? std::max(decided->second, record.pending_since)
                                         : record.pending_since;
}

void PaymentWaits::on_hold_ended(const RequestState& state) {
  if (state.request.operation != to_wallet(pool::Operation::draw)) return;
  const auto pay = context_.wallet.find(to_wallet(pool::Operation::pay), state.request.ref);
  if (pay && *pay && !(*pay)->outcome) draws_decided_[(*pay)->request.ref] = context_.loop.now();
}

void PaymentWaits::on_final(const RequestState& state) {
  if (state.request.operation == to_wallet(pool::Operation::pay)) {
    draws_decided_.erase(state.request.ref);
  }
}

}  // namespace pledger::service
