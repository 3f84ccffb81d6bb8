// A transaction: a statement, which has one shape for every contract, and its proof.
#pragma once

#include "ledger/layout.h"
#include "ledger/transcript.h"

namespace pledger::ledger {

using Nullifiers = std::array<Nullifier, kNullifiersPerTx>;
using Commitments = std::array<Commitment, kNotesPerTx>;
using Salt = Blob<16, struct SaltTag>;
using Tag = Blob<8, struct TagTag>;
// Stands for one request. The ledger accepts it only once within the window of roots.
using RequestKey = Blob<kRequestKeyBytes, struct RequestKeyTag>;
using RequestKeys = std::vector<RequestKey>;
using OwnBox = Bytes;  // Of exactly the size that shape_of gives.
// Every wallet decodes one for every transaction, so it must not need an allocation.
using PeerBox = std::array<uint8_t, kPeerBoxBytes>;
using Proof = Blob<192, struct ProofTag>;
using RowHash = Digest<struct RowHashTag>;

// The sealed root that a transaction's inputs are proved against.
struct Anchor {
  SealNumber seal = 0;
  Root root;
  bool operator==(const Anchor&) const = default;
};

// An anchor, with the one format in which the ledger takes transactions that name it.
struct Footing : Anchor {
  Format format = kCurrentFormat;
};

// What a running wallet needs to find and open a note that was sent to it.
struct Delivery {
  Salt salt;
  Tag own_tag;
  Tag peer_tag;  // From format 3 it is a Hint.
  PeerBox peer_box{};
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
  RequestKeys keys;  // As many as shape_of gives, in rising order, with no repeat.
  Format format = kCurrentFormat;
  bool operator==(const Statement&) const = default;

  static void layout(auto& self, Format format, auto&& fields) {
    const Shape shape = shape_of(format);
    fields(self.contract, self.anchor, self.transcript, self.nullifiers, self.notes);
    fields(self.delivery);
    fields(Fixed{self.own_box, shape.own_box_bytes}, Fixed{self.keys, shape.request_keys});
  }
};

struct Transaction {
  Statement statement;
  Proof proof;
  bool operator==(const Transaction&) const = default;
};

// From format 3 each of these is made from the one before, so no byte is hashed twice.
struct StatementHashes {
  std::optional<RowHash> detail;  // Of its detail row, from format 3.
  TreeHash leaf;
  RecordId id;
};
StatementHashes hashes_of(const Statement& statement);

// The id leaves the proof out, so a second proof of one statement is the same transaction.
RecordId id_of(const Statement& statement);

// A nullifier as the ledger stores it, so that no contract can block another's.
Nullifier scoped(const ContractId& contract, const Nullifier& nullifier);

}  // namespace pledger::ledger
