// Holds the banks' acts to the measures that this release knows, so that a majority cannot do by a
// script of its own what no proposal would say.
#pragma once

#include "ledger/act_check.h"

namespace pledger::consortium {

// A ledger::ActCheck. Each act must be exactly what its proposal gives on the earlier fields. Where
// it is given no acts, as in format 1 or over skipped seals, it requires all that guards the sum to
// be unchanged. Fails with `bad_act`.
Result<> check_acts(const ledger::LedgerId& ledger, const ledger::Fields& before,
                    const ledger::Fields& after, std::span<const ledger::ActNotice> acts);

}  // namespace pledger::consortium
