#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Those of `candidates` that should sign soonest: they are in the nearest region that has any, and
// answer about as quickly as the best there. So no client's record waits while a far or silent peer
// is tried again. It gives at least one, and `candidates` must not be empty.
std::vector<ValidatorId> quickest_signers(const Context& context,
                                          std::vector<ValidatorId> candidates);

}  // namespace pledger::validator
