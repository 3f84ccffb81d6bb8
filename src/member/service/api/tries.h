// Every try that a reference has had. One status cannot be true of two tries: a repayment that
// committed stays so when a later one under its reference is refused.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Answers the call with a view of this request. If its reference has been tried more than once, the
// view has `tries` too, with the oldest first.
void reply_with_tries(Context& context, const Call::Ptr& call, const RequestState& shown);

}  // namespace pledger::service
