// What the routes of governance, totals, disclosure and auctions share.
#pragma once

#include "consortium/documents.h"
#include "service/api/routes.h"

namespace pledger::service {

// Runs `answer(view)` once the wallet shows all that had committed before now. It answers the
// call, or returns the error that refuses it.
template <class Answer>
Result<> with_fresh_view(Context& context, const Call::Ptr& call, Answer answer) {
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  context.wallet.follower().catch_up(
      context.lifetime.guard([&context, call, slot, answer = std::move(answer)]() mutable {
        const wallet::SealView& head = *context.wallet.follower().head();
        const Result<> handled = answer(consortium::PublicView{head.fields, head.pool});
        if (!handled) call->refuse(handled.error());
      }));
  return {};
}

}  // namespace pledger::service
