#include "notes/note.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::notes {
namespace {

constexpr uint8_t kNoteVersion = 1;

}  // namespace

bool read_custom(Decoder& decoder, Owner& owner) {
  uint16_t low = 0;
  uint8_t key_number = 0;
  uint8_t high = 0;
  if (!decoder.read(low) || !decoder.read(key_number) || !decoder.read(high)) return false;
  owner = {MemberId{high} << 16 | low, key_number};
  return true;
}

Values piece_values(const Content& content, uint16_t index) {
  PLEDGER_CHECK(index < content.count);
  const bool is_last = index + 1 == content.count;
  Values piece = content.values;
  for (Amount& value : piece) {
    value.cents = value.cents / content.count + (is_last ? value.cents % content.count : 0);
  }
  return piece;
}

ledger::TreeHash leaf_of(const ledger::ContractId& contract, const HeldNote& held) {
  if (held.format < ledger::Format::v3) return ledger::leaf_of_notes(contract, held.commitments);
  const ledger::RowHash side =
      held.slot + 1U == ledger::kNotesPerTx
          ? held.detail_or_senders_side
          : ledger::senders_side(held.commitments, held.detail_or_senders_side);
  return ledger::leaf_of(contract, side, held.commitments.back(), held.delivery);
}

ledger::Commitment commitment_of(const Scope& scope, const Note& note) {
  return crypto::hash<ledger::Commitment>("note", kNoteVersion, scope, note);
}

ledger::Nullifier piece_nullifier(const Scope& scope, const ViewingKey& key, const Note& note,
                                  const PieceId& piece) {
  if (note.unique == Unique{}) {
    return crypto::hash<ledger::Nullifier>("placed note", key.nullifier.reveal(), scope, piece);
  }
  return crypto::hash<ledger::Nullifier>("piece", key.nullifier.reveal(), scope, note.unique,
                                         piece.index);
}

ledger::Nullifier marker_nullifier(const Scope& scope, const ViewingKey& key, ByteView label) {
  return crypto::hash<ledger::Nullifier>("marker", key.nullifier.reveal(), scope, label);
}

ledger::Nullifier dummy_nullifier(const Scope& scope, const ViewingKey& key,
                                  const ledger::Salt& seed, uint8_t place) {
  return crypto::hash<ledger::Nullifier>("dummy", key.nullifier.reveal(), scope, seed, place);
}

ledger::RequestKeys request_keys(const Scope& scope, const ViewingKey& key,
                                 const ledger::Nullifier& first, std::span<const Bytes> labels) {
  PLEDGER_CHECK(labels.size() <= ledger::kRequestKeysPerTx);
  const crypto::Key secret(
      crypto::hash<crypto::KeyBytes>("request secret", key.nullifier.reveal(), scope));
  ledger::RequestKeys keys;
  keys.reserve(ledger::kRequestKeysPerTx);
  const auto add = [&](std::string_view domain, const auto&... inputs) {
    const auto hash = crypto::hash<ledger::Nullifier>(domain, secret.reveal(), inputs...);
    ledger::RequestKey next;
    std::copy_n(hash.bytes.begin(), next.bytes.size(), next.bytes.begin());
    const auto place = std::ranges::lower_bound(keys, next);
    if (place == keys.end() || *place != next) keys.insert(place, next);
  };
  for (const Bytes& label : labels) add("request", label);
  const auto seed = labels.empty() ? first : crypto::hash<ledger::Nullifier>("requests", keys);
  for (uint8_t i = 0; keys.size() < ledger::kRequestKeysPerTx; ++i) add("dummy request", seed, i);
  return keys;
}

}  // namespace pledger::notes
