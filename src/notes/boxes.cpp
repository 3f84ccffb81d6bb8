#include "notes/boxes.h"

#include <algorithm>

namespace pledger::notes {
namespace {

constexpr uint8_t kBoxVersion = 1;
// A box's key comes from its transaction's salt, and seals nothing else.
constexpr uint64_t kBoxNonce = 0;
// It has no pieces, so it can never be spent.
constexpr Content kDummyContent{.count = 0};

constexpr ledger::Shape kShape = ledger::shape_of(ledger::kCurrentFormat);

template <size_t kBoxBytes, class Record>
Result<Bytes> seal(const crypto::Key& key, const Record& record) {
  constexpr size_t kPlainBytes = kBoxBytes - crypto::kCipherOverhead;
  Bytes plain = encode_versioned(kBoxVersion, record);
  if (plain.size() > kPlainBytes) return fail("bad_plan", "the record does not fit its box");
  plain.resize(kPlainBytes);
  return crypto::encrypt(key, kBoxNonce, plain);
}

template <class Record>
std::optional<Record> open(const crypto::Key& key, ByteView box) {
  const std::optional<Bytes> plain = crypto::decrypt(key, kBoxNonce, box);
  if (!plain) return std::nullopt;
  Decoder decoder(*plain);
  uint8_t version = 0;
  Record record;
  if (!decoder.read(version) || version != kBoxVersion || !decoder.read(record))
    return std::nullopt;
  return record;
}

Note make_note(MemberId owner, const Content& content, const Channel& channel,
               const ledger::Salt& salt, const ledger::Nullifier& first_nullifier, uint8_t slot) {
  return {owner, content, unique_input(first_nullifier, slot), channel.blinding(salt, slot)};
}

}  // namespace

MadeNotes make_notes(const Scope& scope, MemberId sender, const Channel& own, const Channel& peer,
                     const ledger::Salt& salt, const ledger::Nullifier& first_nullifier,
                     const OwnRecord& record) {
  MadeNotes made;
  for (uint8_t slot = 0; slot < ledger::kNotesPerTx; ++slot) {
    const bool is_sent = record.sent && slot == kReceiverSlot;
    const bool is_kept = !is_sent && slot < record.kept.size();
    const Note note = is_sent ? make_note(record.sent->receiver, record.sent->content, peer, salt,
                                          first_nullifier, slot)
                              : make_note(sender, is_kept ? record.kept[slot] : kDummyContent, own,
                                          salt, first_nullifier, slot);
    made.commitments[slot] = commitment_of(scope, note);
    if (is_kept) made.kept.push_back({note, slot});
  }
  for (HeldNote& held : made.kept) held.commitments = made.commitments;
  return made;
}

Result<ledger::OwnBox> seal_box(const crypto::Key& key, const OwnRecord& record) {
  return seal<kShape.own_box_bytes>(key, record);
}

Result<ledger::PeerBox> seal_box(const crypto::Key& key, const PeerRecord& record) {
  return seal<kShape.peer_box_bytes>(key, record);
}

std::optional<OwnTransaction> open_own(const Scope& scope, const Registry& registry,
                                       const ViewingKey& key, MemberId self,
                                       const ledger::ScanRow& row,
                                       const ledger::DetailRow& detail) {
  const Channel own = Channel::own(key);
  const ledger::Salt& salt = row.delivery.salt;
  std::optional<OwnRecord> record = open<OwnRecord>(own.box_key(scope, salt), detail.own_box);
  if (!record) return std::nullopt;

  std::optional<Channel> peer = Channel::unheard(key);
  if (record->sent) {
    const Member* receiver = registry.find(record->sent->receiver);
    peer = receiver ? Channel::to(key, self, *receiver) : std::nullopt;
  }
  if (!peer) return std::nullopt;
  MadeNotes made = make_notes(scope, self, own, *peer, salt, detail.nullifiers[0], *record);
  if (ledger::leaf_of(scope.contract, made.commitments) != row.leaf) return std::nullopt;
  return OwnTransaction{std::move(*record), std::move(made.kept)};
}

std::optional<ReceivedNote> open_received(const Scope& scope, const Registry& registry,
                                          const ViewingKey& key, MemberId self, MemberId sender,
                                          const ledger::ScanRow& row) {
  const Member* from = registry.find(sender);
  const std::optional<Channel> channel = from ? Channel::from(*from, key, self) : std::nullopt;
  if (!channel) return std::nullopt;
  const ledger::Salt& salt = row.delivery.salt;
  auto record = open<PeerRecord>(channel->box_key(scope, salt), row.delivery.peer_box);
  if (!record) return std::nullopt;

  HeldNote held{
      make_note(self, record->content, *channel, salt, record->first_nullifier, kReceiverSlot),
      kReceiverSlot};
  std::ranges::copy(record->other_notes, held.commitments.begin());
  held.commitments[kReceiverSlot] = commitment_of(scope, held.note);
  if (ledger::leaf_of(scope.contract, held.commitments) != row.leaf) return std::nullopt;
  return ReceivedNote{held, std::move(record->memo)};
}

}  // namespace pledger::notes
