#include "contracts/pool/api/payment_waits.h"

#include "contracts/pool/api/plugin.h"

namespace pledger::service {

Instant PaymentWaits::since(const wallet::RequestRecord& record) const {
  if (!record.saved.after) return record.pending_since;
  if (context_.wallet.held().contains(*record.saved.after)) return context_.loop.now();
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
