// Keeps enough pieces of a useful size for the requests that are likely to come.
//
// A wallet that spends its small pieces first must break its large ones all at once, and has
// nothing at hand for a round. So it breaks one early, while the rest can cover for it.
#pragma once

#include "contracts/pool/wallet/plan/cutting_context.h"

namespace pledger::wallet::plan {

// The size of the small pieces to cut from a side that holds `total`, and how many it lacks.
double chip_size(Side side, double total, const CuttingContext& context);
double chips_missing(Side side, const CuttingContext& context);

// If useful pieces are running out, has the draft spend one large piece instead of its inputs.
void restock(Draft& draft, const CuttingContext& context);

}  // namespace pledger::wallet::plan
