#pragma once

#include "judge/steps.h"

namespace pledger::reference {

// Requires an order of the steps in which running them one by one gives each the outcome that it
// got. Each must stand between its entry and its end. One may stand ahead of earlier requests of
// its clerk or file only where passing them changes nothing for it, for them or for the books.
// Those that would have taken a balance there must then commit, unless they were waiting for an
// approval. A retried pair that pays with its returned cash must stand ahead of a repayment of its
// reference.
//
// Throws `no_false_refusal` if there is no order even without that last rule, and else `order`.
void check_one_by_one(const Record& record, const std::vector<Step>& steps);

}  // namespace pledger::reference
