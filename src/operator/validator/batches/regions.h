#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Validators that are near each other, by the measured round trips. Each validator divides the
// others for itself, and nothing needs two of them to agree.
using Region = ledger::ValidatorIds;

// The longest round trip inside a region. It is small beside the way to a majority, so that a
// detour of this length costs a commit little.
Duration width_of_region(const Context& context);

// All members, by rising id in each region. This validator's own region comes first. A peer of
// which nothing is known is a region by itself.
std::vector<Region> measure_regions(const Context& context);

// What it adds to this validator's records that their co-signer, or the peer that cross-checks
// them, is in another region.
Duration time_spent_abroad(const Context& context);

// Those of `peers` that answer and are in the nearest region that has any. If none answers, all.
std::vector<ValidatorId> in_nearest_region(const Context& context, std::vector<ValidatorId> peers);

}  // namespace pledger::validator
