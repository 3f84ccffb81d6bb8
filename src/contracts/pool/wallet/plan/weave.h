// An order of one transaction's draws and repayments in which they cover each other.
#pragma once

#include "contracts/pool/wallet/judge/run.h"

namespace pledger::pool::plan {

struct Weave {
  Sums need;  // Of the inputs.
  std::vector<const judging::Run::Offer*> order;
};

// Whether it is a draw, a repayment or the first try of a draw-and-pay.
bool may_be_woven(const judging::Run::Offer& offer);

// With `givers` of Operation::repay, the transaction needs only its net amount of room. Each other
// request runs as soon as that covers it, and otherwise the next repayment does. So it needs debt
// and cash for about two requests, and not for the sum of its repayments. Operation::draw gives the
// mirror image. The requests that are no givers keep their order.
Weave weave(std::span<const judging::Run::Offer* const> offers, Operation givers);

}  // namespace pledger::pool::plan
