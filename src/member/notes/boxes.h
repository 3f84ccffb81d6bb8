// A transaction's two encrypted boxes, and the notes that follow from them.
//
// The peer box is in the scan row, which every wallet reads, so it is small. The own box is in the
// detail row. It may end with an attachment, which is encrypted for the receiver like the peer box.
// Only the two of them can tell whether there is one, and where it starts.
#pragma once

#include "ledger/seal.h"
#include "notes/channel.h"
#include "notes/records.h"

namespace pledger::notes {

constexpr size_t peer_check_bytes(ledger::Format format) {
  return format < ledger::Format::v3 ? 0 : PeerCheck::kSize;
}

// The bytes that a contract can always use for its own memo, its attachment and the spare fields
// of its notes, together.
inline constexpr size_t kOwnBoxRoom =
    ledger::kOwnBoxBytes - sizeof(uint16_t) - 2 * crypto::kCipherOverhead - kMaxOwnRecordOverhead;
// Likewise for the content of the receiver's note, and the memo that goes with it. An attachment
// takes one byte of this.
constexpr size_t peer_box_room(ledger::Format format) {
  return ledger::kPeerBoxBytes - peer_check_bytes(format) - crypto::kCipherOverhead -
         peer_record_overhead(format);
}

// What a contract tells the receiver of a note.
struct Message {
  Bytes memo;        // In the scan row.
  Bytes attachment;  // In the detail row.
  bool operator==(const Message&) const = default;
};

// The secrets of one transaction. `peer` is Channel::unheard if it sends no note.
struct Secrets {
  Scope scope;
  ledger::Salt salt;
  Channel own;
  Channel peer;
};

// A transaction's notes as its sender knows them.
struct MadeNotes {
  ledger::Commitments commitments;
  std::vector<HeldNote> kept;
};
// The blinding of the first note, which is always the sender's, covers the memo and the message.
// So the leaf commits to them, and a receipt can be checked without fetching the detail row.
MadeNotes make_notes(const Secrets& secrets, Owner sender, const OwnRecord& record,
                     const Message& message);
// In format 1 it did not, and the notes' unique inputs came from the first nullifier.
MadeNotes make_notes_of_format1(const Secrets& secrets, Owner sender, const OwnRecord& record,
                                const ledger::Nullifier& first_nullifier);

// Gives a statement that has all else its notes and both boxes, and returns the notes that the
// sender keeps. Fails with `bad_plan` if a record is too large for its box.
Result<std::vector<HeldNote>> add_notes_and_boxes(ledger::Statement& statement,
                                                  const Secrets& secrets, Owner sender,
                                                  const OwnRecord& record, const Message& message);

struct OwnTransaction {
  OwnRecord record;
  std::vector<HeldNote> kept;
  Message message;  // Empty in format 1.
};

struct ReceivedNote {
  HeldNote held;
  Message message;
  bool has_attachment = false;  // It is in `message` only if the detail row was given.
};

// Each reads rows of any format, and returns nothing unless the box opens and its notes give the
// row's leaf in this contract. `key` is the one that the member had when the row was made.
std::optional<OwnTransaction> open_own(const Scope& scope, const Registry& registry,
                                       const ViewingKey& key, MemberId self,
                                       const ledger::ScanRow& row, const ledger::DetailRow& detail);
std::optional<ReceivedNote> open_received(const Scope& scope, const Registry& registry,
                                          const ViewingKey& key, MemberId self, MemberId sender,
                                          const ledger::ScanRow& row,
                                          const ledger::DetailRow* detail = nullptr);

}  // namespace pledger::notes
