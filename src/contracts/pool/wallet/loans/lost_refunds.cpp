#include "contracts/pool/wallet/loans/lost_refunds.h"

#include "contracts/pool/wallet/loans/payback_cash.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {
namespace {

// The lost refunds of the payback, and the draws that were made for them, in their old order.
std::vector<const wallet::RequestState*> lost_for(wallet::Host& host, const Place& payback) {
  const auto is_now_that = [&](const std::optional<Place>& was) {
    return was && wallet::LostTransfers::last_known(host.store(), {was->position, was->index}) ==
                      wallet::LostTransfers::Spot{payback.position, payback.index};
  };
  std::vector<const wallet::RequestState*> lost;
  for (const auto& [number, loss] : host.replay().losses().all()) {
    const wallet::Request& request = loss.state.request;
    if (loss.kind != wallet::Loss::Kind::answer || loss.state.outcome != wallet::Outcome::committed)
      continue;
    if ((request.operation == to_wallet(Operation::draw) &&
         is_now_that(payback_of_redraw(request.ref))) ||
        (request.operation == to_wallet(Operation::refund) &&
         is_now_that(parse_place(request.ref)))) {
      lost.push_back(&loss.state);
    }
  }
  return lost;
}

}  // namespace

std::optional<Amount> cash_of_lost_refund(wallet::Host& host, const Place& payback) {
  std::optional<Amount> cash;
  Amount drawn;
  for (const wallet::RequestState* lost : lost_for(host, payback)) {
    if (lost->request.operation == to_wallet(Operation::draw)) {
      drawn += lost->request.amount;
    } else {
      cash = lost->request.amount - std::exchange(drawn, {});
    }
  }
  return cash;
}

bool had_begun_refund(wallet::Host& host, const Place& payback, ledger::Position last) {
  return std::ranges::any_of(lost_for(host, payback), [last](const wallet::RequestState* lost) {
    return lost->position <= last;
  });
}

}  // namespace pledger::pool
