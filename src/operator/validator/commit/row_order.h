// The order in which the records of one log entry are judged, and so that of their rows.
#pragma once

#include "validator/batches/batch.h"

namespace pledger::validator {

struct Seat {
  uint32_t batch = 0;
  uint32_t record = 0;
};

// A batch's records came from one region, so rows that stayed together would show that. They are
// mixed from format 4 on, unless the entry has an act or reads a field that a batch adds to.
bool may_mix(ledger::Format format, std::span<const ledger::PreparedBatch> batches);

// Every record once. It follows from the bodies' ids, which no reader of the ledger can work out.
// An order by anything public would show where each entry ends.
std::vector<Seat> mixed_order(std::span<const BodyId> ids,
                              std::span<const ledger::PreparedBatch> batches);

std::vector<Seat> order_as_taken(const ledger::PreparedBatch& batch);

}  // namespace pledger::validator
