// Decides what notes a transaction leaves behind.
#pragma once

#include "contracts/pool/wallet/plan/cutting_context.h"

namespace pledger::wallet::plan {

// Sets the outputs of drafts that serve requests. First it may change their inputs: for a larger
// piece where a side has too few, and with more pieces where it has too many.
void cut(std::span<Draft> drafts, const CuttingContext& context);

}  // namespace pledger::wallet::plan
