#include "ledger/act.h"

#include "crypto/hash.h"

namespace pledger::ledger {

Format format_of(const Fields& fields) {
  const ByteView value = fields.value(kSystem, kFormatField);
  return value.empty() ? Format::v1 : Format{value.front()};
}

RecordId id_of(const LedgerId& ledger, const Motion& motion) {
  return crypto::hash<RecordId>("pledger.motion", ledger, motion);
}

Endorsement endorse(const LedgerId& ledger, const Motion& motion, const crypto::Signer& governor) {
  return {governor.key(), governor.sign(id_of(ledger, motion))};
}

}  // namespace pledger::ledger
