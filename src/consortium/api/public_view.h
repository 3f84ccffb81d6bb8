// The ledger's public state, as the routes of governance and of the total read it.
#pragma once

#include "consortium/documents.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/context.h"

namespace pledger::service {

inline consortium::PublicView public_view(const Context& context) {
  const wallet::SealView& head = *context.wallet.follower().head();
  return {head.fields, pool::state_of(head)};
}

// As with_fresh_seal, for `answer(view)`.
template <class Answer>
Result<> with_fresh_view(Context& context, const Call::Ptr& call, Answer answer) {
  return with_fresh_seal(context, call,
                         [&context, answer = std::move(answer)](const wallet::SealView&) mutable {
                           return answer(public_view(context));
                         });
}

}  // namespace pledger::service
