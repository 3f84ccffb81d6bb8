#include "ledger/record_count.h"

namespace pledger::ledger {

uint64_t records_before(Position position, const ValidatorSet& validators) {
  uint64_t records = 0;
  Position start = 0;
  const auto count_up_to = [&](Position end) { records += std::max(end, start) - start; };
  for (const SignedUpdate& link : validators.updates_from(0)) {
    if (!link.recovery) continue;
    count_up_to(std::min(position, link.recovery->terms.kept.end));
    start = link.recovery->terms.first_position;
  }
  count_up_to(position);
  return records;
}

}  // namespace pledger::ledger
