#pragma once

#include "ledger/transcript.h"

namespace pledger::ledger {

inline constexpr size_t kNullifiersPerTx = 6;
inline constexpr size_t kNotesPerTx = 3;
inline constexpr size_t kMaxTranscriptBytes = 1024;

using Nullifiers = std::array<Nullifier, kNullifiersPerTx>;
using Commitments = std::array<Commitment, kNotesPerTx>;
using Salt = Blob<16, struct SaltTag>;
using Tag = Blob<8, struct TagTag>;
using OwnBox = Blob<528, struct OwnBoxTag>;
using PeerBox = Blob<176, struct PeerBoxTag>;
using Proof = Blob<192, struct ProofTag>;

// The sealed root that a transaction's inputs are proved against.
struct Anchor {
  SealNumber seal = 0;
  Root root;
  bool operator==(const Anchor&) const = default;
};

// What a running wallet needs to find and open a note that was sent to it.
struct Delivery {
  Salt salt;
  Tag own_tag;
  Tag peer_tag;
  PeerBox peer_box;
  bool operator==(const Delivery&) const = default;
};

// Everything that a proof binds. All contracts share this shape; only transcripts differ.
struct Statement {
  ContractId contract;
  Anchor anchor;
  Transcript transcript;
  Nullifiers nullifiers;
  Commitments notes;
  Delivery delivery;
  OwnBox own_box;
  bool operator==(const Statement&) const = default;
};

struct Transaction {
  Statement statement;
  Proof proof;
  bool operator==(const Transaction&) const = default;
};

// The id leaves the proof out, so a second proof of one statement is the same transaction.
RecordId id_of(const Statement& statement);

// The transaction's leaf in the note tree. The ledger hashes the contract in, so that no contract
// can make another's notes.
TreeHash leaf_of(const ContractId& contract, const Commitments& notes);
inline TreeHash leaf_of(const Statement& statement) {
  return leaf_of(statement.contract, statement.notes);
}

// A nullifier as the ledger stores it, so that no contract can block another's.
Nullifier scoped(const ContractId& contract, const Nullifier& nullifier);

}  // namespace pledger::ledger
