// What the routes of governance, totals and auctions share.
#pragma once

#include "consortium/documents.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/routes.h"

namespace pledger::service {

inline consortium::PublicView public_view(const Context& context) {
  const wallet::SealView& head = *context.wallet.follower().head();
  return {head.fields, pool::state_of(head)};
}

// Runs `answer(view)` once the wallet shows all that had committed before now. It answers the
// call, or returns the error that refuses it.
template <class Answer>
Result<> with_fresh_view(Context& context, const Call::Ptr& call, Answer answer) {
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  context.wallet.follower().catch_up(
      context.lifetime.guard([&context, call, slot, answer = std::move(answer)]() mutable {
        const Result<> handled = answer(public_view(context));
        if (!handled) call->refuse(handled.error());
      }));
  return {};
}

}  // namespace pledger::service
