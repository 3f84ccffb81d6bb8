#include "notes/note.h"

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::notes {
namespace {

constexpr uint8_t kNoteVersion = 1;

}  // namespace

Values piece_values(const Content& content, uint16_t index) {
  PLEDGER_CHECK(index < content.count);
  const bool is_last = index + 1 == content.count;
  Values piece = content.values;
  for (Amount& value : piece) {
    value.cents = value.cents / content.count + (is_last ? value.cents % content.count : 0);
  }
  return piece;
}

Unique unique_input(const ledger::Nullifier& first, uint8_t slot) {
  return crypto::hash<Unique>("unique input", first, slot);
}

ledger::Commitment commitment_of(const Scope& scope, const Note& note) {
  return crypto::hash<ledger::Commitment>("note", kNoteVersion, scope, note);
}

ledger::Nullifier piece_nullifier(const Scope& scope, const ViewingKey& key, const Note& note,
                                  uint16_t index) {
  return crypto::hash<ledger::Nullifier>("piece", key.nullifier.reveal(), scope, note.unique,
                                         index);
}

ledger::Nullifier marker_nullifier(const Scope& scope, const ViewingKey& key, ByteView label) {
  return crypto::hash<ledger::Nullifier>("marker", key.nullifier.reveal(), scope, label);
}

ledger::Nullifier dummy_nullifier(const Scope& scope, const ViewingKey& key,
                                  const ledger::Salt& salt, uint8_t place) {
  return crypto::hash<ledger::Nullifier>("dummy", key.nullifier.reveal(), scope, salt, place);
}

}  // namespace pledger::notes
