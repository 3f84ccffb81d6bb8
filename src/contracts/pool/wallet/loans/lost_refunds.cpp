#include "contracts/pool/wallet/loans/lost_refunds.h"

#include "contracts/pool/wallet/loans/payback_cash.h"
#include "wallet/replay.h"

namespace pledger::pool {

std::optional<Amount> cash_of_lost_refund(wallet::Host& host, const Place& payback) {
  const auto is_now_that = [&](const std::optional<Place>& was) {
    return was && wallet::Arrivals::last_known(host.store(), {was->position, was->index}) ==
                      wallet::Arrivals::Spot{payback.position, payback.index};
  };
  std::optional<Amount> cash;
  Amount drawn;
  for (const auto& [number, loss] : host.replay().losses().all()) {
    const wallet::Request& request = loss.state.request;
    if (loss.kind != wallet::Loss::Kind::answer || loss.state.outcome != wallet::Outcome::committed)
      continue;
    if (request.operation == to_wallet(Operation::draw)) {
      if (is_now_that(payback_of_redraw(request.ref))) drawn += request.amount;
    } else if (request.operation == to_wallet(Operation::refund) &&
               is_now_that(parse_place(request.ref))) {
      cash = request.amount - std::exchange(drawn, {});
    }
  }
  return cash;
}

}  // namespace pledger::pool
