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
  const auto plain = crypto::decrypt(
      key, kRecordNonce, ByteView(row.delivery.peer_box).subspan(peer_check_bytes(row.format)));
  auto record = plain ? unpack_peer_record(row.format, *plain) : std::nullopt;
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
  if (row.format >= ledger::Format::v3) {
    held.format = ledger::Format::v3;
    held.detail_or_senders_side = record.senders_side;
    held.delivery = hash_of(row.format, row.delivery);
  }
  if (leaf_of(scope.contract, held) != row.leaf) return std::nullopt;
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

// Gives the notes what opens a leaf of format 3.
void add_row_hashes(MadeNotes& made, const ledger::RowHash& detail,
                    const ledger::RowHash& delivery) {
  for (HeldNote& held : made.kept) {
    held.format = ledger::Format::v3;
    held.detail_or_senders_side =
        held.slot == kReceiverSlot ? ledger::senders_side(made.commitments, detail) : detail;
    held.delivery = delivery;
  }
}

Result<ledger::OwnBox> encrypt_own_box(const Secrets& secrets, const OwnRecord& record,
                                       ByteView attachment) {
  const crypto::Key key = secrets.own.box_key(secrets.scope, secrets.salt);
  const size_t taken = std::min(ledger::kOwnBoxBytes, sizeof(MaskedSize) + attachment.size());
  const Result<Bytes> own = encrypt_padded(key, pack(record), ledger::kOwnBoxBytes - taken);
  PLEDGER_TRY(own);
  Packer box;
  box.raw(encode(static_cast<MaskedSize>(attachment.size() ^ mask_of(key))));
  box.raw(*own);
  box.raw(attachment);
  return box.take();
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

Result<std::vector<HeldNote>> add_notes_and_boxes(ledger::Statement& statement,
                                                  const Secrets& secrets, Owner sender,
                                                  const OwnRecord& record, const Message& message) {
  const ledger::Format format = statement.format;
  const bool covers_rows = format >= ledger::Format::v3;
  MadeNotes made = make_notes(secrets, sender, record, message);
  statement.notes = made.commitments;

  const crypto::Key peer_key = secrets.peer.box_key(secrets.scope, secrets.salt);
  const Bytes attachment = message.attachment.empty()
                               ? Bytes{}
                               : crypto::encrypt(peer_key, kAttachmentNonce, message.attachment);
  Result<ledger::OwnBox> own_box = encrypt_own_box(secrets, record, attachment);
  PLEDGER_TRY(own_box);
  statement.own_box = std::move(*own_box);
  const ledger::RowHash detail = covers_rows ? hash_of_detail_row(statement) : ledger::RowHash{};

  PeerRecord for_peer;
  if (record.sent) {
    for_peer = {{made.commitments[0], made.commitments[1]},
                record.sent->content,
                attachment.size(),
                message.memo,
                ledger::senders_side(made.commitments, detail)};
  }
  const size_t check_bytes = peer_check_bytes(format);
  const Result<Bytes> peer =
      encrypt_padded(peer_key, pack(format, for_peer), ledger::kPeerBoxBytes - check_bytes);
  PLEDGER_TRY(peer);
  const PeerCheck check = check_of(secrets.peer.tag_key(), secrets.salt);
  std::ranges::copy(
      *peer, std::copy_n(check.bytes.begin(), check_bytes, statement.delivery.peer_box.begin()));
  if (covers_rows) add_row_hashes(made, detail, hash_of(format, statement.delivery));
  return std::move(made.kept);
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
  if (row.format < ledger::Format::v3) {
    if (ledger::leaf_of_notes(scope.contract, made.commitments) != row.leaf) return std::nullopt;
  } else {
    const ledger::RowHash of_detail = hash_of(detail);
    const ledger::RowHash of_delivery = hash_of(row.format, row.delivery);
    const ledger::RowHash side = ledger::senders_side(made.commitments, of_detail);
    if (ledger::leaf_of(scope.contract, side, made.commitments.back(), of_delivery) != row.leaf) {
      return std::nullopt;
    }
    add_row_hashes(made, of_detail, of_delivery);
  }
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
