// A member locks itself, when its seed has leaked.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Answers once the ledger has the lock.
Result<> lock_self(Context& context, const Call::Ptr& call);

}  // namespace pledger::service
