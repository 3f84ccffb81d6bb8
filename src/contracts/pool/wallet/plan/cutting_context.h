#pragma once

#include "contracts/pool/wallet/plan/demand.h"
#include "contracts/pool/wallet/plan/draft.h"

namespace pledger::wallet::plan {

struct CuttingContext {
  Stock& stock;
  const Demand& demand;
  const Policy& policy;
  const Wave& blocked;  // Requests that wait for these notes, the largest first.
  bool crowded = false;
};

}  // namespace pledger::wallet::plan
