// What the two encrypted boxes of a transaction hold, and how it is packed.
#pragma once

#include "notes/note.h"

namespace pledger::notes {

// Commitments hide their notes and spending names no slot, so a fixed slot shows nothing.
inline constexpr uint8_t kReceiverSlot = ledger::kNotesPerTx - 1;

struct Sent {
  Owner receiver;
  Content content;
  bool operator==(const Sent&) const = default;
};

// All that the sender needs to restore a transaction. `memo` is the contract's own.
struct OwnRecord {
  std::vector<PieceId> spent;
  std::vector<Content> kept;  // In slots from 0.
  std::optional<Sent> sent;
  Bytes memo;
  bool operator==(const OwnRecord&) const = default;
};

// All that the receiver needs, who may read only the scan row.
struct PeerRecord {
  std::array<ledger::Commitment, kReceiverSlot> other_notes;  // Before format 3.
  Content content;
  size_t attachment_bytes = 0;  // At the end of the own box, once encrypted.
  Bytes memo;
  ledger::RowHash senders_side;  // From format 3.
  bool operator==(const PeerRecord&) const = default;
};

// The most that an own record takes beside its memo and its notes' spare fields.
inline constexpr size_t kMaxOwnRecordOverhead = 145;
// What a peer record with no attachment takes beside its content and its memo.
constexpr size_t peer_record_overhead(ledger::Format format) {
  return format < ledger::Format::v3 ? 66 : 34;
}

size_t packed_size(const Content& content);

Bytes pack(const OwnRecord& record);
Bytes pack(ledger::Format format, const PeerRecord& record);
// Both ignore the padding after the record.
std::optional<OwnRecord> unpack_own_record(ByteView bytes);
std::optional<PeerRecord> unpack_peer_record(ledger::Format format, ByteView bytes);

}  // namespace pledger::notes
