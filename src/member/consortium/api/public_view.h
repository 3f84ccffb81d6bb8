// The ledger's public state, as the routes of governance and of the total read it.
#pragma once

#include "consortium/api/period_ends.h"
#include "consortium/documents.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/context.h"

namespace pledger::service {

inline consortium::PublicView public_view(const Context& context) {
  const wallet::SealView& head = *context.wallet.follower().head();
  return {head.fields, pool::state_of(head),
          std::min(head.header.unix_time_ms, context.loop.unix_time_ms())};
}

const wallet::PeriodEnds& period_ends_of(const Context& context);

// As with_fresh_seal, for `answer(view)`.
template <class Answer>
Result<> with_fresh_view(Context& context, const Call::Ptr& call, Answer answer) {
  return with_fresh_seal(
      context, call,
      [&context, answer = std::move(answer)](const wallet::SealView&) mutable -> Result<> {
        return answer(public_view(context));
      });
}

// The same, and the view's time is the present, even on a ledger that has been idle.
template <class Answer>
Result<> with_present_view(Context& context, const Call::Ptr& call, Answer answer) {
  constexpr Duration kPatience = std::chrono::seconds(10);
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  context.fresh_seal.await(
      kPatience, context.lifetime.guard([&context, call, slot, answer](const auto& waited) {
        const Result<> handled =
            waited ? with_fresh_view(context, call, answer) : fail(waited.error());
        if (!handled) call->send_error(handled.error());
      }));
  return {};
}

}  // namespace pledger::service
