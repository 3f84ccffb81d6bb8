// The part of a witness that every contract shares: who acts, what is spent and what is made.
//
// A statement is a function of its frame, its anchor and its transcript. A relation checks the
// frame, computes that function and compares, so no byte of a statement is left to its sender.
#pragma once

#include "notes/boxes.h"

namespace pledger::notes {

// The one note that goes to another member.
struct Parcel {
  Membership receiver;
  Content content;
  Bytes memo;  // For the receiver.
};

struct Frame {
  SpendingKey key;
  Membership sender;
  ledger::Salt salt;  // Fresh for each attempt.
  std::vector<Input> inputs;
  std::vector<Bytes> markers;  // Their labels.
  std::vector<Content> kept;
  std::optional<Parcel> parcel;
  Bytes memo;  // For the sender's restores and viewers.
};

struct Framed {
  ledger::Statement statement;
  std::vector<HeldNote> kept;
};

// Fails only if the frame does not fit a transaction, or the receiver's key is unusable.
Result<Framed> assemble(const Scope& scope, const Frame& frame, const ledger::Anchor& anchor,
                        const ledger::Transcript& transcript);

// Checks keys, ownership, tree paths, ranges and that the statement is the frame's, with exactly
// this transcript. The contract must put root_of(frame.sender) in the transcript, and give the
// values their meaning.
Result<> check_frame(const Scope& scope, const Frame& frame, const ledger::Transcript& transcript,
                     const ledger::Statement& statement);

// Checks the ranges of the values and the count, as check_frame does for every note.
Result<> check_content(const Content& content);

// The error of a relation that does not hold. `rule` must be free of private values.
Result<> require(bool holds, const char* rule);

}  // namespace pledger::notes
