// Decides what notes a transaction leaves behind.
#pragma once

#include "wallet/plan/demand.h"
#include "wallet/plan/draft.h"

namespace pledger::wallet::plan {

struct CuttingContext {
  Stock& stock;
  const Demand& demand;
  const Policy& policy;
  const Wave& blocked;  // Requests that wait for these notes, the largest first.
  bool crowded = false;
};

// Sets the outputs of drafts that serve requests. First it may change their inputs: for a larger
// piece where a side has too few, and with more pieces where it has too many.
void cut(std::span<Draft> drafts, const CuttingContext& context);

// Moves `value` from what is left to a note of about so many pieces.
void cut_note(Draft& draft, Side side, Amount value, double pieces, const Policy& policy);
// Moves all that is left to one piece for each side.
void leave_whole(Draft& draft);
// Spends the claims on the requests, and leaves the change whole.
Draft draft_of(const Wave& wants, const Claims& claims);
// How many pieces to cut for a blocked request.
double pieces_for(const Want& want, const Policy& policy);

}  // namespace pledger::wallet::plan
