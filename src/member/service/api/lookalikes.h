// A clerk who is unsure whether an entry went through types it again, and not always alike.
#pragma once

#include "service/api/orders.h"

namespace pledger::service {

// The requests with the same content whose references are like this one's, as notes::Forms has it.
Result<std::vector<RequestState>> lookalikes_of(const wallet::Wallet& wallet,
                                                const wallet::Request& request);

// Its clerk could not be asked about a request that a restored store had forgotten. Such a one has
// no clerk.
bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request);

// Fails with `lookalike` if the request has one, and is new or a try again that no clerk has been
// asked about. `is_excused` names those that its clerk has stated to be different already. A row
// that the desk lacks has only a `request` there.
using IsExcused = std::function<bool(const RequestState&)>;
Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry, const IsExcused& is_excused = {});

// For a request that awaits approval. Another copy of the wallet may have entered a lookalike
// meanwhile, whose clerk could not know of this one.
Result<> check_unlike_unseen_others(const wallet::Wallet& wallet, const wallet::Request& held);

}  // namespace pledger::service
