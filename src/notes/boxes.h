// What the two sealed boxes of a transaction hold, and the notes that follow from them.
#pragma once

#include "ledger/seal.h"
#include "notes/channel.h"

namespace pledger::notes {

// Commitments hide their notes and spending names no slot, so a fixed slot shows nothing.
inline constexpr uint8_t kReceiverSlot = ledger::kNotesPerTx - 1;

struct Sent {
  MemberId receiver = 0;
  Content content;
};

// All that the sender needs to restore a transaction. `memo` is the contract's own.
struct OwnRecord {
  std::vector<PieceId> spent;
  std::vector<Content> kept;  // In slots from 0.
  std::optional<Sent> sent;
  Bytes memo;
};

// All that the receiver needs, who reads only the leaf and the delivery.
struct PeerRecord {
  std::array<ledger::Commitment, kReceiverSlot> other_notes;
  ledger::Nullifier first_nullifier;
  Content content;
  Bytes memo;
};

// A transaction's notes as its sender knows them. `peer` matters only if it sent one.
struct MadeNotes {
  ledger::Commitments commitments;
  std::vector<HeldNote> kept;
};
MadeNotes make_notes(const Scope& scope, MemberId sender, const Channel& own, const Channel& peer,
                     const ledger::Salt& salt, const ledger::Nullifier& first_nullifier,
                     const OwnRecord& record);

// Each pads its record with zeros, and fails if the record is too large.
Result<ledger::OwnBox> seal_box(const crypto::Key& key, const OwnRecord& record);
Result<ledger::PeerBox> seal_box(const crypto::Key& key, const PeerRecord& record);

struct OwnTransaction {
  OwnRecord record;
  std::vector<HeldNote> kept;
};

struct ReceivedNote {
  HeldNote held;
  Bytes memo;
};

// Each returns nothing unless the box opens and its notes give the row's leaf in this contract.
std::optional<OwnTransaction> open_own(const Scope& scope, const Registry& registry,
                                       const ViewingKey& key, MemberId self,
                                       const ledger::ScanRow& row, const ledger::DetailRow& detail);
std::optional<ReceivedNote> open_received(const Scope& scope, const Registry& registry,
                                          const ViewingKey& key, MemberId self, MemberId sender,
                                          const ledger::ScanRow& row);

}  // namespace pledger::notes
