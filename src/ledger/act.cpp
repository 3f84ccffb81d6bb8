#include "ledger/act.h"

#include "crypto/hash.h"

namespace pledger::ledger {

RecordId id_of(const LedgerId& ledger, const Motion& motion) {
  return crypto::hash<RecordId>("pledger.motion", ledger, motion);
}

Endorsement endorse(const LedgerId& ledger, const Motion& motion, const crypto::Signer& governor) {
  return {governor.key(), governor.sign(id_of(ledger, motion))};
}

}  // namespace pledger::ledger
