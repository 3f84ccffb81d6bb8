// The boxes of the ledger's format 1. Their records are in the general codec, behind a version.
// Rows in this format stay on a ledger for ever, and a test ledger is aged with them.
#pragma once

#include "notes/records.h"

namespace pledger::notes::format1 {

struct PeerRecord {
  std::array<ledger::Commitment, kReceiverSlot> other_notes;
  ledger::Nullifier first_nullifier;
  Content content;
  Bytes memo;
};

// A note's unique input comes from the first nullifier of its transaction, which the ledger
// accepts only once.
Unique unique_input(const ledger::Nullifier& first, uint8_t slot);

std::optional<OwnRecord> decrypt_own_record(const crypto::Key& key, ByteView box);
std::optional<PeerRecord> decrypt_peer_record(const crypto::Key& key, ByteView box);
// The record must fit.
ledger::OwnBox encrypt_own_record(const crypto::Key& key, const OwnRecord& record);

}  // namespace pledger::notes::format1
