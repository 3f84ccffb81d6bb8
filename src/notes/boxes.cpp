#include "notes/boxes.h"

#include <algorithm>

#include "crypto/hash.h"
#include "notes/format1.h"
#include "notes/packing.h"

namespace pledger::notes {
namespace {

// A box's key comes from its transaction's salt, so it encrypts nothing but these two.
constexpr uint64_t kRecordNonce = 0;
constexpr uint64_t kAttachmentNonce = 1;
// It has no pieces, so it can never be spent.
constexpr Content kDummyContent{.count = 0};

// An own box starts with the size of its attachment, masked by bytes that only the sender knows.
using MaskedSize = uint16_t;

MaskedSize mask_of(const crypto::Key& own_key) {
  const auto mask = crypto::hash<Digest<struct MaskTag>>("attachment size", own_key.reveal());
  return decode<MaskedSize>(ByteView(mask).first(sizeof(MaskedSize))).value();
}

Result<Bytes> encrypt_padded(const crypto::Key& key, Bytes plain, size_t box_bytes) {
  if (plain.size() + crypto::kCipherOverhead > box_bytes) {
    return fail("bad_plan", "the record does not fit its box");
  }
  plain.resize(box_bytes - crypto::kCipherOverhead);
  return crypto::encrypt(key, kRecordNonce, plain);
}

std::optional<OwnRecord> decrypt_own_record(const crypto::Key& key, ByteView box) {
  MaskedSize masked = 0;
  Decoder decoder(box);
  if (!decoder.read(masked)) return std::nullopt;
  const ByteView rest = decoder.rest();
  const size_t attachment_bytes = masked ^ mask_of(key);
  if (attachment_bytes > rest.size()) return std::nullopt;
  const auto plain = crypto::decrypt(key, kRecordNonce, rest.first(rest.size() - attachment_bytes));
  return plain ? unpack_own_record(*plain) : std::nullopt;
}

struct Delivered {
  PeerRecord record;
  Bytes attachment;
  std::optional<ledger::Nullifier> first_nullifier;
};

std::optional<Delivered> decrypt_delivery(const crypto::Key& key, const ledger::ScanRow& row,
                                          const ledger::DetailRow* detail) {
  if (row.format == ledger::Format::v1) {
    auto old = format1::decrypt_peer_record(key, row.delivery.peer_box);
    if (!old) return std::nullopt;
    return Delivered{
        {old->other_notes, old->content, 0, std::move(old->memo)}, {}, old->first_nullifier};
  }
  const auto plain = crypto::decrypt(key, kRecordNonce, row.delivery.peer_box);
  auto record = plain ? unpack_peer_record(*plain) : std::nullopt;
  if (!record) return std::nullopt;
  const size_t size = record->attachment_bytes;
  if (size == 0 || detail == nullptr) return Delivered{std::move(*record)};
  if (size > detail->own_box.size()) return std::nullopt;
  auto attachment = crypto::decrypt(key, kAttachmentNonce, ByteView(detail->own_box).last(size));
  if (!attachment) return std::nullopt;
  return Delivered{std::move(*record), std::move(*attachment)};
}

Note make_note(Owner owner, const Content& content, const Channel& channel,
               const ledger::Salt& salt, uint8_t slot, const ledger::Nullifier* first_nullifier) {
  return {owner, content,
          first_nullifier != nullptr ? format1::unique_input(*first_nullifier, slot) : Unique{},
          channel.blinding(salt, slot)};
}

std::optional<Owner> owner_with(const Registry& registry, MemberId id, const ViewingKey& key) {
  const Member* member = registry.find(id);
  if (member == nullptr) return std::nullopt;
  // Most members have had one key, and a wrong one opens nothing anyway.
  if (member->earlier_keys.empty()) return owner_of(*member);
  const std::optional<KeyNumber> number = member->number_of(address_of(key));
  if (!number) return std::nullopt;
  return Owner{owner_of(*member).member, *number};
}

std::optional<Channel> channel_to(const Registry& registry, const ViewingKey& key, MemberId self,
                                  Owner receiver) {
  const Member* member = registry.find(MemberId{receiver.member});
  if (member == nullptr || receiver.key_number > member->key_number()) return std::nullopt;
  return Channel::to(key, self, member->id, member->keys_at(receiver.key_number));
}

std::optional<ReceivedNote> open_received_on(const Channel& channel, const Scope& scope, Owner self,
                                             const ledger::ScanRow& row,
                                             const ledger::DetailRow* detail) {
  const ledger::Salt& salt = row.delivery.salt;
  auto delivered = decrypt_delivery(channel.box_key(scope, salt), row, detail);
  if (!delivered) return std::nullopt;
  auto& [record, attachment, first_nullifier] = *delivered;
  HeldNote held{make_note(self, record.content, channel, salt, kReceiverSlot,
                          first_nullifier ? &*first_nullifier : nullptr),
                kReceiverSlot};
  std::ranges::copy(record.other_notes, held.commitments.begin());
  held.commitments[kReceiverSlot] = commitment_of(scope, held.note);
  if (ledger::leaf_of(scope.contract, held.commitments) != row.leaf) return std::nullopt;
  return ReceivedNote{
      held, {std::move(record.memo), std::move(attachment)}, record.attachment_bytes > 0};
}

using Notes = std::array<Note, ledger::kNotesPerTx>;

Notes notes_of(const Secrets& secrets, Owner sender, const OwnRecord& record,
               const ledger::Nullifier* first_nullifier) {
  Notes notes;
  for (uint8_t slot = 0; slot < ledger::kNotesPerTx; ++slot) {
    notes[slot] =
        record.sent && slot == kReceiverSlot
            ? make_note(record.sent->receiver, record.sent->content, secrets.peer, secrets.salt,
                        slot, first_nullifier)
            : make_note(sender, slot < record.kept.size() ? record.kept[slot] : kDummyContent,
                        secrets.own, secrets.salt, slot, first_nullifier);
  }
  return notes;
}

MadeNotes commit_to(const Notes& notes, const Scope& scope, const OwnRecord& record) {
  MadeNotes made;
  std::ranges::transform(notes, made.commitments.begin(),
                         [&](const Note& note) { return commitment_of(scope, note); });
  for (uint8_t slot = 0; slot < ledger::kNotesPerTx; ++slot) {
    const bool is_kept = slot < record.kept.size() && !(record.sent && slot == kReceiverSlot);
    if (is_kept) made.kept.push_back({notes[slot], slot, made.commitments});
  }
  return made;
}

}  // namespace

MadeNotes make_notes(const Secrets& secrets, Owner sender, const OwnRecord& record,
                     const Message& message) {
  Notes notes = notes_of(secrets, sender, record, nullptr);
  notes[0].blinding =
      crypto::hash<Blinding>("blinding with memos", notes[0].blinding, record.memo, message);
  return commit_to(notes, secrets.scope, record);
}

MadeNotes make_notes_of_format1(const Secrets& secrets, Owner sender, const OwnRecord& record,
                                const ledger::Nullifier& first_nullifier) {
  return commit_to(notes_of(secrets, sender, record, &first_nullifier), secrets.scope, record);
}

Result<Boxes> encrypt_boxes(const Secrets& secrets, const OwnRecord& record,
                            const ledger::Commitments& commitments, const Message& message) {
  const crypto::Key own_key = secrets.own.box_key(secrets.scope, secrets.salt);
  const crypto::Key peer_key = secrets.peer.box_key(secrets.scope, secrets.salt);
  const Bytes attachment = message.attachment.empty()
                               ? Bytes{}
                               : crypto::encrypt(peer_key, kAttachmentNonce, message.attachment);
  PeerRecord for_peer;
  if (record.sent) {
    for_peer = {
        {commitments[0], commitments[1]}, record.sent->content, attachment.size(), message.memo};
  }
  const size_t taken = std::min(ledger::kOwnBoxBytes, sizeof(MaskedSize) + attachment.size());
  const Result<Bytes> own = encrypt_padded(own_key, pack(record), ledger::kOwnBoxBytes - taken);
  const Result<Bytes> peer = encrypt_padded(peer_key, pack(for_peer), ledger::kPeerBoxBytes);
  PLEDGER_TRY(own);
  PLEDGER_TRY(peer);

  Packer own_box;
  own_box.raw(encode(static_cast<MaskedSize>(attachment.size() ^ mask_of(own_key))));
  own_box.raw(*own);
  own_box.raw(attachment);
  return Boxes{own_box.take(), decode<ledger::PeerBox>(*peer).value()};
}

std::optional<OwnTransaction> open_own(const Scope& scope, const Registry& registry,
                                       const ViewingKey& key, MemberId self,
                                       const ledger::ScanRow& row,
                                       const ledger::DetailRow& detail) {
  const bool is_old = row.format == ledger::Format::v1;
  const ledger::Salt& salt = row.delivery.salt;
  const Channel own = Channel::own(key);
  const crypto::Key own_key = own.box_key(scope, salt);
  std::optional<OwnRecord> record = is_old ? format1::decrypt_own_record(own_key, detail.own_box)
                                           : decrypt_own_record(own_key, detail.own_box);
  const std::optional<Owner> sender = owner_with(registry, self, key);
  if (!record || !sender) return std::nullopt;
  const std::optional<Channel> peer = record->sent
                                          ? channel_to(registry, key, self, record->sent->receiver)
                                          : Channel::unheard(key);
  if (!peer) return std::nullopt;
  Message message;
  if (record->sent && !is_old) {
    auto delivered = decrypt_delivery(peer->box_key(scope, salt), row, &detail);
    if (!delivered) return std::nullopt;
    message = {std::move(delivered->record.memo), std::move(delivered->attachment)};
  }
  const Secrets secrets{scope, salt, own, *peer};
  MadeNotes made = is_old ? make_notes_of_format1(secrets, *sender, *record, detail.nullifiers[0])
                          : make_notes(secrets, *sender, *record, message);
  if (ledger::leaf_of(scope.contract, made.commitments) != row.leaf) return std::nullopt;
  return OwnTransaction{std::move(*record), std::move(made.kept), std::move(message)};
}

std::optional<ReceivedNote> open_received(const Scope& scope, const Registry& registry,
                                          const ViewingKey& key, MemberId self, MemberId sender,
                                          const ledger::ScanRow& row,
                                          const ledger::DetailRow* detail) {
  const Member* from = registry.find(sender);
  const std::optional<Owner> receiver = owner_with(registry, self, key);
  if (from == nullptr || !receiver) return std::nullopt;
  // The registry may be newer than the row, so the sender may have used any of its keys.
  for (KeyNumber number = from->key_number() + 1; number-- > 0;) {
    const std::optional<Channel> channel = Channel::from(sender, from->keys_at(number), key, self);
    if (!channel) continue;
    if (auto note = open_received_on(*channel, scope, *receiver, row, detail)) return note;
  }
  return std::nullopt;
}

}  // namespace pledger::notes
