// A clerk who is unsure whether an entry went through types it again, and not always alike.
//
// Two requests are lookalikes if Catalogue::may_be_one holds of them, and their references are
// alike as notes::Forms has it. A search that cannot finish fails, and never says that there is
// none.
#pragma once

#include "service/api/orders.h"

namespace pledger::service {

// Its clerk could not be asked about a request that a restored store had forgotten.
bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request);

// Fails with `lookalike` if the request has one, and is new or a try again that no clerk has been
// asked about. `is_excused` names those that its clerk has stated to be different already. A row
// that the desk lacks has only a `request` there.
using IsExcused = std::function<bool(const RequestState&)>;
Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry, const IsExcused& is_excused = {});

// The same, unless the clerk has stated that it is different. That is then saved, so that it also
// covers what another copy of the wallet has entered and this one has yet to read.
Result<> check_unlike_unless(bool is_different, const Context& context,
                             const wallet::Request& request, const Retry& retry);

// For a request that has awaited approval or its turn in a file. Another copy of the wallet may
// have entered a lookalike meanwhile, whose clerk could not know of this one.
Result<> check_unlike_unseen_others(const wallet::Wallet& wallet, const wallet::Request& held,
                                    const IsExcused& is_excused = {});

}  // namespace pledger::service
