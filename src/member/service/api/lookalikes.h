// A clerk who is unsure whether an entry went through types it again, and not always alike.
#pragma once

#include "service/api/orders.h"

namespace pledger::service {

// The requests with the same content whose references differ only in spacing or punctuation.
Result<std::vector<RequestState>> lookalikes_of(const wallet::Wallet& wallet,
                                                const wallet::Request& request);

// Its clerk could not be asked about a request that a restored store had forgotten. Such a one has
// no clerk.
bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request);

// Fails with `lookalike` if the request has one, and is new or a try again with other content.
Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry);

}  // namespace pledger::service
