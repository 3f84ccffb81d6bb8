#include "validator/repair/seal_reading.h"

namespace pledger::validator {

Result<std::vector<FetchedSeal>> read_copies(SealCopies copies, const ledger::Charter& charter) {
  std::vector<FetchedSeal> seals;
  for (ledger::SealFiles& files : copies.seals) {
    auto seal = ledger::read_seal(files);
    PLEDGER_TRY(seal);
    PLEDGER_TRY(ledger::check(*seal, ledger::filler_rule_of(charter)));
    if (seal->header.number != copies.first + seals.size()) {
      return fail("malformed", "a seal does not have the number that was given");
    }
    seals.push_back({std::move(*seal), std::move(files)});
  }
  return seals;
}

}  // namespace pledger::validator
