// A clerk who is unsure whether an entry went through types it again, and not always alike.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Fails with `lookalike` if the request is new, and another has the same content under a reference
// that differs only in spacing or punctuation.
Result<> check_unlike_others(const Context& context, const wallet::Request& request);

}  // namespace pledger::service
