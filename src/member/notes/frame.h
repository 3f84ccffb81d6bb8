// The part of a witness that every contract shares: who acts, what is spent and what is made.
//
// A statement is a function of its frame, its anchor and its transcript. A relation checks the
// frame, computes that function and compares, so no byte of a statement is left to its sender.
#pragma once

#include <map>

#include "notes/boxes.h"
#include "notes/hints.h"

namespace pledger::notes {

// The one note that goes to another member.
struct Parcel {
  Membership receiver;
  Content content;
  Message message;
  Amount most_cut{};  // For the watermark of a bank's row to an exporter: see watermark.h.
};

// The viewing keys that a member had before its present one. A note's nullifier comes from the key
// that the note was made for, and a marker from key 0, so neither changes with the member's key.
using EarlierKeys = std::map<KeyNumber, ViewingKey>;

struct Frame {
  SpendingKey key;
  Membership sender;
  ledger::Salt salt;  // Fresh for each attempt.
  std::vector<Input> inputs;
  // Labels of things that the sender does only once. The ledger keeps a marker for ever, in the
  // place of an input. It keeps a request's key only for the window of roots, so the sender's
  // wallet must know that the request has no outcome under the anchor.
  std::vector<Bytes> markers;
  std::vector<Bytes> requests;
  std::vector<Content> kept;
  std::optional<Parcel> parcel;
  Bytes memo;                // For the sender's restores and viewers.
  EarlierKeys earlier_keys;  // Those that the inputs and markers need.
  // Markers that come from the sender's present key, so that no earlier key can recognise them.
  // Each new key, which takes an act, can spend the label again.
  std::vector<Bytes> present_markers;
  // What the dummy nullifiers come from. By default that is the first real one, or else the
  // requests, so that a transaction that is made again shares all six with the failed one. It must
  // differ between transactions that commit.
  std::optional<ledger::Salt> dummy_seed;
  // For the hint. By default they come from the salt, and may by chance repeat under the anchor.
  std::optional<HintCounters> counters;
  // Whether the transcript shows everyone who the sender is. No wallet needs a hint of such a row,
  // so a thief of the key cannot hold it up by using all of the sender's counters.
  bool names_sender = false;
  // Whether a kept note may have several pieces. Only a contract that reads every input through
  // piece_values can allow that.
  bool may_keep_pieces = false;
};

ledger::Salt dummy_seed_from(ByteView unique);

struct Framed {
  ledger::Statement statement;
  std::vector<HeldNote> kept;
};

// Fails only if the frame does not fit a transaction, lacks an earlier key that it needs, or has a
// receiver whose key is unusable.
Result<Framed> assemble(const Scope& scope, const Frame& frame, const ledger::Footing& anchor,
                        const ledger::Transcript& transcript);

// Checks keys, ownership, tree paths, ranges, that the sender is not locked, and that the statement
// is the frame's, with exactly this transcript. The contract must put root_of(frame.sender) in the
// transcript, and give the values their meaning.
Result<> check_frame(const Scope& scope, const Frame& frame, const ledger::Transcript& transcript,
                     const ledger::Statement& statement);

// Checks that the values are in range and the count is 1.
Result<> check_content(const Content& content);

// The error of a relation that does not hold. `rule` must be free of private values.
Result<> require(bool holds, const char* rule);

}  // namespace pledger::notes
