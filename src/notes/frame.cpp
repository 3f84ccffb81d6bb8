#include "notes/frame.h"

#include <algorithm>

namespace pledger::notes {
namespace {

ledger::Nullifiers nullifiers_of(const Scope& scope, const ViewingKey& key, const Frame& frame) {
  ledger::Nullifiers nullifiers;
  uint8_t place = 0;
  for (const Bytes& label : frame.markers)
    nullifiers[place++] = marker_nullifier(scope, key, label);
  for (const Input& input : frame.inputs) {
    nullifiers[place++] = piece_nullifier(scope, key, input.held.note, input.index);
  }
  for (; place < ledger::kNullifiersPerTx; ++place) {
    nullifiers[place] = dummy_nullifier(scope, key, frame.salt, place);
  }
  return nullifiers;
}

OwnRecord own_record(const Frame& frame) {
  OwnRecord record{.kept = frame.kept, .memo = frame.memo};
  for (const Input& input : frame.inputs) record.spent.push_back(input.id());
  if (frame.parcel) record.sent = Sent{frame.parcel->receiver.member.id, frame.parcel->content};
  return record;
}

PeerRecord peer_record(const Frame& frame, const ledger::Statement& statement) {
  if (!frame.parcel) return {};
  return {{statement.notes[0], statement.notes[1]},
          statement.nullifiers[0],
          frame.parcel->content,
          frame.parcel->memo};
}

Result<> check_input(const Scope& scope, MemberId sender, const Input& input,
                     const ledger::Root& root) {
  const auto& [note, slot, commitments] = input.held;
  PLEDGER_TRY(require(note.owner == sender, "each input is the sender's"));
  PLEDGER_TRY(check_content(note.content));
  PLEDGER_TRY(require(input.index < note.content.count, "each piece is within its note's count"));
  PLEDGER_TRY(require(slot < commitments.size() && commitments[slot] == commitment_of(scope, note),
                      "each input opens its commitment"));
  const ledger::TreeHash leaf = ledger::leaf_of(scope.contract, commitments);
  return require(ledger::root_from_path(leaf, input.position, input.path) == root,
                 "each input is in the tree under the anchor");
}

Result<> check_parcel(const Frame& frame, const ViewingKey& key) {
  const Parcel& parcel = *frame.parcel;
  PLEDGER_TRY(require(root_of(parcel.receiver) == root_of(frame.sender),
                      "the receiver is in the sender's registry"));
  // In either case the receiver's scan would never find the note.
  PLEDGER_TRY(require(may_deal(frame.sender.member, parcel.receiver.member),
                      "a note passes between two members, one of them a bank"));
  PLEDGER_TRY(require(public_keys(key) == frame.sender.member.keys,
                      "the sender's exchange key is the registered one"));
  return check_content(parcel.content);
}

bool are_distinct(ledger::Nullifiers nullifiers) {
  std::ranges::sort(nullifiers);
  return std::ranges::adjacent_find(nullifiers) == nullifiers.end();
}

Result<> check_same(const ledger::Statement& given, const ledger::Statement& derived) {
  PLEDGER_TRY(require(given.transcript == derived.transcript, "the transcript is the contract's"));
  PLEDGER_TRY(require(given.nullifiers == derived.nullifiers, "every nullifier is derived"));
  PLEDGER_TRY(require(given.notes == derived.notes, "the commitments are to the new notes"));
  return require(given == derived, "the contract, tags and boxes are those of the notes");
}

}  // namespace

Result<> require(bool holds, const char* rule) {
  if (holds) return {};
  return fail("relation", std::string("the transaction breaks a rule: ") + rule);
}

Result<> check_content(const Content& content) {
  PLEDGER_TRY(
      require(content.count >= 1 && content.count <= kMaxPieces, "a note has 1 to 4,096 pieces"));
  return require(std::ranges::all_of(content.values, in_range), "a note's values are in range");
}

Result<Framed> assemble(const Scope& scope, const Frame& frame, const ledger::Anchor& anchor,
                        const ledger::Transcript& transcript) {
  if (frame.inputs.size() + frame.markers.size() > ledger::kNullifiersPerTx ||
      frame.kept.size() + (frame.parcel ? 1 : 0) > ledger::kNotesPerTx) {
    return fail("bad_plan", "a transaction has at most 6 inputs and markers, and 3 new notes");
  }
  const ViewingKey key = viewing_key(frame.key);
  const Channel own = Channel::own(key);
  const std::optional<Channel> peer =
      frame.parcel ? Channel::to(key, frame.sender.member.id, frame.parcel->receiver.member)
                   : Channel::unheard(key);
  if (!peer) return fail("bad_counterparty", "the counterparty's registered key is unusable");

  ledger::Statement statement{scope.contract, anchor, transcript, nullifiers_of(scope, key, frame)};
  const OwnRecord record = own_record(frame);
  MadeNotes made = make_notes(scope, frame.sender.member.id, own, *peer, frame.salt,
                              statement.nullifiers[0], record);
  statement.notes = made.commitments;

  const auto own_box = seal_box(own.box_key(scope, frame.salt), record);
  const auto peer_box = seal_box(peer->box_key(scope, frame.salt), peer_record(frame, statement));
  PLEDGER_TRY(own_box);
  PLEDGER_TRY(peer_box);
  statement.own_box = *own_box;
  statement.delivery = {frame.salt, tag_of(own.tag_key(), frame.salt),
                        tag_of(peer->tag_key(), frame.salt), *peer_box};
  return Framed{std::move(statement), std::move(made.kept)};
}

Result<> check_frame(const Scope& scope, const Frame& frame, const ledger::Transcript& transcript,
                     const ledger::Statement& statement) {
  const ViewingKey key = viewing_key(frame.key);
  const Member& sender = frame.sender.member;
  PLEDGER_TRY(require(address_of(key) == sender.keys.address, "the spending key is the sender's"));
  for (const Input& input : frame.inputs) {
    PLEDGER_TRY(check_input(scope, sender.id, input, statement.anchor.root));
  }
  for (const Content& content : frame.kept) PLEDGER_TRY(check_content(content));
  if (frame.parcel) PLEDGER_TRY(check_parcel(frame, key));

  const Result<Framed> derived = assemble(scope, frame, statement.anchor, transcript);
  PLEDGER_TRY(derived);
  PLEDGER_TRY(check_same(statement, derived->statement));
  return require(are_distinct(statement.nullifiers), "no piece or marker is spent twice");
}

}  // namespace pledger::notes
