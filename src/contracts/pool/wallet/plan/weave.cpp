#include "contracts/pool/wallet/plan/weave.h"

namespace pledger::pool::plan {

using judging::Run;

bool may_be_woven(const Run::Offer& offer) {
  const Operation operation = offer.want->request.operation;
  return operation == Operation::draw || operation == Operation::repay ||
         offer.want->kind == judging::PayKind::with_draw;
}

Weave weave(std::span<const Run::Offer* const> offers, Operation givers) {
  const auto change_by = [](const Run::Offer* offer) {
    return offer->outcome == Outcome::committed ? offer->change() : Sums{};
  };
  const auto scarce_side = [givers](const Sums& sums) {
    return givers == Operation::repay ? sums.room() : sums.money();
  };
  std::vector<const Run::Offer*> giving;
  std::vector<const Run::Offer*> others;
  Sums net;
  for (const Run::Offer* offer : offers) {
    (offer->want->request.operation == givers ? giving : others).push_back(offer);
    net += change_by(offer);
  }
  Weave woven;
  Sums change;
  auto giver = giving.begin();
  auto other = others.begin();
  while (giver != giving.end() || other != others.end()) {
    const bool is_covered =
        other != others.end() && !scarce_side(net.losses() + change + change_by(*other)).is_short();
    const bool gives = !is_covered && giver != giving.end();
    change += change_by(woven.order.emplace_back(gives ? *giver++ : *other++));
    woven.need = woven.need.max(change.losses());
  }
  return woven;
}

}  // namespace pledger::pool::plan
