#include "notes/frame.h"

#include <algorithm>
#include <bit>

#include "crypto/hash.h"
#include "notes/watermark.h"

namespace pledger::notes {
namespace {

// Null if the frame lacks it.
const ViewingKey* key_numbered(KeyNumber number, const Frame& frame, const ViewingKey& present) {
  if (number == frame.sender.member.key_number()) return &present;
  const auto found = frame.earlier_keys.find(number);
  return found == frame.earlier_keys.end() ? nullptr : &found->second;
}

// A nullifier and a request are each used once, so no two commits have the same dummies.
ledger::Salt dummy_seed_of(const Frame& frame, std::span<const ledger::Nullifier> real) {
  if (frame.dummy_seed) return *frame.dummy_seed;
  if (!real.empty()) return dummy_seed_from(encode(real.front()));
  if (frame.requests.empty()) return frame.salt;
  return dummy_seed_from(encode(std::ranges::min(frame.requests)));
}

Result<ledger::Nullifiers> nullifiers_of(const Scope& scope, const ViewingKey& key,
                                         const Frame& frame) {
  const auto lacks_key = [] {
    return fail("missing_key", "this needs a viewing key that the member had before");
  };
  ledger::Nullifiers nullifiers;
  uint8_t place = 0;
  for (const Bytes& label : frame.markers) {
    const ViewingKey* first = key_numbered(0, frame, key);
    if (first == nullptr) return lacks_key();
    nullifiers[place++] = marker_nullifier(scope, *first, label);
  }
  for (const Bytes& label : frame.present_markers) {
    nullifiers[place++] = marker_nullifier(scope, key, label);
  }
  for (const Input& input : frame.inputs) {
    const ViewingKey* owners = key_numbered(input.held.note.owner.key_number, frame, key);
    if (owners == nullptr) return lacks_key();
    nullifiers[place++] = piece_nullifier(scope, *owners, input.held.note, input.id());
  }
  const ledger::Salt seed = dummy_seed_of(frame, std::span(nullifiers).first(place));
  for (; place < ledger::kNullifiersPerTx; ++place) {
    nullifiers[place] = dummy_nullifier(scope, key, seed, place);
  }
  return nullifiers;
}

OwnRecord own_record(const Frame& frame) {
  OwnRecord record{.kept = frame.kept, .memo = frame.memo};
  for (const Input& input : frame.inputs) record.spent.push_back(input.id());
  if (frame.parcel) {
    record.sent = Sent{owner_of(frame.parcel->receiver.member), frame.parcel->content};
  }
  return record;
}

// A delivery that still lacks its box.
ledger::Delivery tags_for(const Frame& frame, const Secrets& secrets,
                          const ledger::Footing& anchor) {
  const TagKey own_key = secrets.own.tag_key();
  const TagKey peer_key = secrets.peer.tag_key();
  const ledger::Tag own_tag = tag_of(own_key, frame.salt);
  if (anchor.format < ledger::Format::v3)
    return {frame.salt, own_tag, tag_of(peer_key, frame.salt)};

  const auto& salt = frame.salt.bytes;
  const HintCounters counters =
      frame.counters.value_or(HintCounters{static_cast<uint16_t>(salt[0] | salt[1] << 8), salt[2]});
  const bool is_sought = frame.sender.member.role == Role::exporter && !frame.names_sender;
  const uint32_t own = counters.own % (is_sought ? kOwnCounters : kUnsoughtCounters);
  // With no counterparty, the second part must differ whenever the first does.
  const uint32_t peer = frame.parcel ? counters.peer % kPeerCounters : own;
  ledger::Hint::Part own_part = hint_part(own_key, anchor.seal, own);
  if (enforces_watermarks(anchor.format) && frame.sender.member.role == Role::bank &&
      frame.parcel && frame.parcel->receiver.member.role == Role::exporter) {
    own_part = Watermark(peer_key, anchor.seal, peer, frame.parcel->most_cut).on(own_part);
  }
  const ledger::Hint hint(anchor.seal, own_part, hint_part(peer_key, anchor.seal, peer));
  return {frame.salt, own_tag, hint.tag()};
}

Result<> check_values(const Content& content) {
  return require(std::ranges::all_of(content.values, in_range), "a note's values are in range");
}

Result<> check_keys(const Frame& frame, const ViewingKey& key) {
  const Member& sender = frame.sender.member;
  PLEDGER_TRY(require(address_of(key) == sender.keys.address, "the spending key is the sender's"));
  for (const auto& [number, earlier] : frame.earlier_keys) {
    PLEDGER_TRY(require(sender.number_of(address_of(earlier)) == number,
                        "each earlier key is the sender's, under its number"));
  }
  return require(!sender.locked, "the sender is not locked");
}

Result<> check_input(const Scope& scope, MemberId sender, const Input& input,
                     const ledger::Root& root) {
  const Note& note = input.held.note;
  const uint8_t slot = input.held.slot;
  const ledger::Commitments& commitments = input.held.commitments;
  PLEDGER_TRY(require(note.owner.member == sender, "each input is the sender's"));
  PLEDGER_TRY(check_values(note.content));
  PLEDGER_TRY(require(input.index < note.content.count, "each piece is within its note's count"));
  PLEDGER_TRY(require(slot < commitments.size() && commitments[slot] == commitment_of(scope, note),
                      "each input opens its commitment"));
  const ledger::TreeHash leaf = leaf_of(scope.contract, input.held);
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

Result<> check_kept(const Frame& frame, ledger::Format format, const Content& content) {
  if (!frame.may_keep_pieces || format < ledger::Format::v3) return check_content(content);
  PLEDGER_TRY(require(std::has_single_bit(content.count) && content.count <= kMaxPieces,
                      "a note's pieces are a power of two, and not too many"));
  return check_values(content);
}

bool are_distinct(auto values) {
  std::ranges::sort(values);
  return std::ranges::adjacent_find(values) == values.end();
}

Result<> check_same(const ledger::Statement& given, const ledger::Statement& derived) {
  PLEDGER_TRY(require(given.transcript == derived.transcript, "the transcript is the contract's"));
  PLEDGER_TRY(require(given.nullifiers == derived.nullifiers, "every nullifier is derived"));
  PLEDGER_TRY(require(given.keys == derived.keys, "every request key is derived"));
  PLEDGER_TRY(require(given.notes == derived.notes, "the commitments are to the new notes"));
  return require(given == derived, "the contract, tags and boxes are those of the notes");
}

}  // namespace

Result<> require(bool holds, const char* rule) {
  if (holds) return {};
  return fail("relation", std::string("the transaction breaks a rule: ") + rule);
}

ledger::Salt dummy_seed_from(ByteView unique) {
  const auto hash = crypto::hash<ledger::Nullifier>("dummy seed", unique);
  return decode<ledger::Salt>(ByteView(hash.bytes).first(ledger::Salt::kSize)).value();
}

Result<> check_content(const Content& content) {
  PLEDGER_TRY(require(content.count == 1, "a new note is one piece"));
  return check_values(content);
}

Result<Framed> assemble(const Scope& scope, const Frame& frame, const ledger::Footing& anchor,
                        const ledger::Transcript& transcript) {
  if (frame.inputs.size() + frame.markers.size() + frame.present_markers.size() >
          ledger::kNullifiersPerTx ||
      frame.kept.size() + (frame.parcel ? 1 : 0) > ledger::kNotesPerTx ||
      frame.requests.size() > ledger::kRequestKeysPerTx) {
    return fail("bad_plan", "a transaction has too many inputs, markers, new notes or requests");
  }
  const Member& sender = frame.sender.member;
  const Member* receiver = frame.parcel ? &frame.parcel->receiver.member : nullptr;
  const ViewingKey key = viewing_key(frame.key);
  const std::optional<Channel> peer =
      receiver != nullptr ? Channel::to(key, sender.id, receiver->id, receiver->keys)
                          : Channel::unheard(key);
  if (!peer) return fail("bad_counterparty", "the counterparty's registered key is unusable");

  const Secrets secrets{scope, frame.salt, Channel::own(key), *peer};
  const Result<ledger::Nullifiers> nullifiers = nullifiers_of(scope, key, frame);
  PLEDGER_TRY(nullifiers);
  ledger::Statement statement{.contract = scope.contract,
                              .anchor = {anchor.seal, anchor.root},
                              .transcript = transcript,
                              .nullifiers = *nullifiers,
                              .delivery = tags_for(frame, secrets, anchor),
                              .keys = request_keys(scope, key, nullifiers->front(), frame.requests),
                              .format = anchor.format};
  auto kept = add_notes_and_boxes(statement, secrets, owner_of(sender), own_record(frame),
                                  frame.parcel ? frame.parcel->message : Message{});
  PLEDGER_TRY(kept);
  return Framed{std::move(statement), std::move(*kept)};
}

Result<> check_frame(const Scope& scope, const Frame& frame, const ledger::Transcript& transcript,
                     const ledger::Statement& statement) {
  const ViewingKey key = viewing_key(frame.key);
  PLEDGER_TRY(
      require(statement.format >= ledger::kOldestWrittenFormat, "the format has request keys"));
  PLEDGER_TRY(check_keys(frame, key));
  for (const Input& input : frame.inputs) {
    PLEDGER_TRY(check_input(scope, frame.sender.member.id, input, statement.anchor.root));
  }
  for (const Content& kept : frame.kept) PLEDGER_TRY(check_kept(frame, statement.format, kept));
  if (frame.parcel) PLEDGER_TRY(check_parcel(frame, key));

  const Result<Framed> derived =
      assemble(scope, frame, {statement.anchor, statement.format}, transcript);
  PLEDGER_TRY(derived);
  PLEDGER_TRY(check_same(statement, derived->statement));
  PLEDGER_TRY(require(are_distinct(frame.requests), "no request is carried twice"));
  return require(are_distinct(statement.nullifiers), "no piece or marker is spent twice");
}

}  // namespace pledger::notes
