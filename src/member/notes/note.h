// A note is hidden state with one owner. It stands for `count` equal pieces, each spent on its own.
#pragma once

#include "ledger/leaf.h"
#include "notes/amount.h"
#include "notes/registry.h"

namespace pledger::notes {

inline constexpr uint16_t kMaxPieces = 4096;

// In every hash, so that nothing made for one contract or ledger counts in another.
struct Scope {
  ledger::LedgerId ledger;
  ledger::ContractId contract;
};

using Values = std::array<Amount, 3>;  // The contract says what each means.
using Spare = Digest<struct SpareTag>;
using Unique = Digest<struct UniqueTag>;
using Blinding = Digest<struct BlindingTag>;

// The part of a note that its contract chooses.
struct Content {
  Values values{};
  // It is 0 in a dummy. Format 1 allowed any count, and format 3 allows a power of two in a note
  // that its maker keeps.
  uint16_t count = 1;
  std::optional<Spare> spare;
  bool operator==(const Content&) const = default;
};

// Each value is divided by the count, and the last piece takes the remainders.
Values piece_values(const Content& content, uint16_t index);

// A member under one of its keys.
struct Owner {
  MemberId member = 0;
  KeyNumber key_number = 0;
  bool operator==(const Owner&) const = default;
};

// With key 0 and an id of 16 bits, this is the encoding of the id, which is what the notes of
// format 1 commit to. In format 2 the last byte was the key number's, and always zero.
void encode_custom(auto& sink, const std::same_as<Owner> auto& owner) {
  static_assert(kRegistryDepth <= 24 && kMaxKeyNumber <= UINT8_MAX);
  encode_to(sink, static_cast<uint16_t>(owner.member));
  encode_to(sink, static_cast<uint8_t>(owner.key_number));
  encode_to(sink, static_cast<uint8_t>(owner.member >> 16));
}
bool read_custom(Decoder& decoder, Owner& owner);

inline Owner owner_of(const Member& member) { return {member.id, member.key_number()}; }

struct Note {
  Owner owner;
  Content content;
  Unique unique;  // What the nullifiers of a note of format 1 come from. Zero in later notes.
  Blinding blinding;
  bool operator==(const Note&) const = default;
};

// A note with what opens its transaction's leaf. With a position and a path, it can be spent.
struct HeldNote {
  Note note;
  uint8_t slot = 0;
  ledger::Commitments commitments;
  // The format that brought in its leaf's rule. In format 3 it needs two more hashes: see
  // ledger/leaf.h. The last slot then has `senders_side` in place of the other commitments.
  ledger::Format format = ledger::Format::v1;
  ledger::RowHash detail_or_senders_side;
  ledger::RowHash delivery;
  bool operator==(const HeldNote&) const = default;

  static void layout(auto& self, ledger::Format format, auto&& fields) {
    fields(self.note, self.slot, self.commitments);
    if (format >= ledger::Format::v3) fields(self.detail_or_senders_side, self.delivery);
  }
};

// The codec must find these from a HeldNote.
using ledger::encode_custom;
using ledger::read_custom;

ledger::TreeHash leaf_of(const ledger::ContractId& contract, const HeldNote& held);

struct PieceId {
  ledger::Position position = 0;  // Of the transaction that made the note.
  uint8_t slot = 0;
  uint16_t index = 0;
  auto operator<=>(const PieceId&) const = default;
};

// One piece to spend, with its leaf's path under the transaction's anchor.
struct Input {
  HeldNote held;
  ledger::Position position = 0;
  uint16_t index = 0;
  ledger::TreePath path;

  PieceId id() const { return {position, held.slot, index}; }
};

ledger::Commitment commitment_of(const Scope& scope, const Note& note);
// It comes from the note's place in the tree, so no sender can make two notes with one nullifier.
// `key` is the one that the note was made for.
ledger::Nullifier piece_nullifier(const Scope& scope, const ViewingKey& key, const Note& note,
                                  const PieceId& piece);
// A marker lets a member do the thing that `label` names only once.
ledger::Nullifier marker_nullifier(const Scope& scope, const ViewingKey& key, ByteView label);
// Fills an unused place. It is derived, so that nobody can publish another's nullifier as padding.
ledger::Nullifier dummy_nullifier(const Scope& scope, const ViewingKey& key,
                                  const ledger::Salt& seed, uint8_t place);

// A key for each label and dummies for the rest, sorted, so that the order does not tell them
// apart. Two labels whose keys match by chance share one.
//
// The dummies come from the real keys, or from `first` if there are none. So a transaction that is
// made again has all the same keys. With fresh dummies, the keys that it shared with the failed one
// would count its requests.
ledger::RequestKeys request_keys(const Scope& scope, const ViewingKey& key,
                                 const ledger::Nullifier& first, std::span<const Bytes> labels);

}  // namespace pledger::notes
