#include "notes/records.h"

#include <bit>

#include "notes/packing.h"

namespace pledger::notes {
namespace {

// A content starts with a byte of flags. Its lowest three say which values are not zero, and its
// highest four are the logarithm of its count.
constexpr uint8_t kHasSpare = 1 << 3;
constexpr int kCountShift = 4;

// An own record starts with a byte that counts its parts.
constexpr size_t kKeptShift = 3;
constexpr size_t kSentShift = 5;

constexpr uint64_t kLastPosition = (uint64_t{1} << ledger::kTreeDepth) - 1;

void pack_content(Packer& out, const Content& content) {
  uint8_t flags = content.spare ? kHasSpare : 0;
  flags |= static_cast<uint8_t>(std::countr_zero(content.count) << kCountShift);
  for (size_t i = 0; i < content.values.size(); ++i) {
    if (content.values[i] != Amount{}) flags |= 1 << i;
  }
  out.byte(flags);
  for (const Amount value : content.values) {
    if (value != Amount{}) out.number(static_cast<uint64_t>(value.cents));
  }
  if (!content.spare) return;
  ByteView spare = *content.spare;
  while (!spare.empty() && spare.back() == 0) spare = spare.first(spare.size() - 1);
  out.sized(spare);
}

Content unpack_content(Unpacker& in) {
  Content content;
  const uint8_t flags = in.byte();
  content.count = static_cast<uint16_t>(1U << (flags >> kCountShift));
  if (content.count > kMaxPieces) in.reject();
  for (size_t i = 0; i < content.values.size(); ++i) {
    if ((flags >> i & 1) != 0) {
      content.values[i].cents = static_cast<int64_t>(in.number(kMaxAmount.cents));
    }
  }
  if ((flags & kHasSpare) != 0) {
    in.raw(std::span(content.spare.emplace().bytes).first(in.number(Spare::kSize)));
  }
  return content;
}

PieceId unpack_piece(Unpacker& in) {
  const ledger::Position position = in.number(kLastPosition);
  const uint64_t place = in.number(kMaxPieces * ledger::kNotesPerTx - 1);
  return {position, static_cast<uint8_t>(place % ledger::kNotesPerTx),
          static_cast<uint16_t>(place / ledger::kNotesPerTx)};
}

}  // namespace

size_t packed_size(const Content& content) {
  Packer out;
  pack_content(out, content);
  return out.take().size();
}

Bytes pack(const OwnRecord& record) {
  Packer out;
  out.byte(static_cast<uint8_t>(record.spent.size() | record.kept.size() << kKeptShift |
                                (record.sent ? 1U : 0U) << kSentShift));
  for (const PieceId& piece : record.spent) {
    out.number(piece.position);
    out.number(piece.index * ledger::kNotesPerTx + piece.slot);
  }
  for (const Content& content : record.kept) pack_content(out, content);
  if (record.sent) {
    out.number(record.sent->receiver.member);
    out.number(record.sent->receiver.key_number);
    pack_content(out, record.sent->content);
  }
  out.sized(record.memo);
  return out.take();
}

std::optional<OwnRecord> unpack_own_record(ByteView bytes) {
  Unpacker in(bytes);
  OwnRecord record;
  const uint8_t counts = in.byte();
  record.spent.resize(counts % (1 << kKeptShift));
  record.kept.resize(counts % (1 << kSentShift) >> kKeptShift);
  for (PieceId& piece : record.spent) piece = unpack_piece(in);
  for (Content& content : record.kept) content = unpack_content(in);
  if (counts >> kSentShift != 0) {
    record.sent = {{static_cast<MemberId>(in.number(kMaxMembers - 1)),
                    static_cast<KeyNumber>(in.number(kMaxKeyNumber))},
                   unpack_content(in)};
  }
  record.memo = in.sized();
  return in.ok() ? std::optional(std::move(record)) : std::nullopt;
}

Bytes pack(ledger::Format format, const PeerRecord& record) {
  Packer out;
  if (format < ledger::Format::v3) {
    for (const ledger::Commitment& commitment : record.other_notes) out.raw(commitment);
  } else {
    out.raw(record.senders_side);
  }
  pack_content(out, record.content);
  out.number(record.attachment_bytes);
  out.sized(record.memo);
  return out.take();
}

std::optional<PeerRecord> unpack_peer_record(ledger::Format format, ByteView bytes) {
  Unpacker in(bytes);
  PeerRecord record;
  if (format < ledger::Format::v3) {
    for (ledger::Commitment& commitment : record.other_notes) in.raw(commitment.bytes);
  } else {
    in.raw(record.senders_side.bytes);
  }
  record.content = unpack_content(in);
  record.attachment_bytes = in.number(ledger::kOwnBoxBytes);
  record.memo = in.sized();
  return in.ok() ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace pledger::notes
