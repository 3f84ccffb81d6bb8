// The names that all of the ledger shares.
#pragma once

#include "base/bytes.h"

namespace pledger::ledger {

using LedgerId = Digest<struct LedgerIdTag>;      // The hash of the charter.
using ContractId = Digest<struct ContractIdTag>;  // The hash of a contract's verifying key.
using Nullifier = Digest<struct NullifierTag>;
using Commitment = Digest<struct CommitmentTag>;
using TreeHash = Digest<struct TreeHashTag>;  // A leaf or an inner node.
using Root = Digest<struct RootTag>;
using RecordId = Digest<struct RecordIdTag>;  // Of a transaction or an act.
using SealHash = Digest<struct SealHashTag>;

// A committed record's place in the order, from 0. It is also the index of its leaf.
using Position = uint64_t;

// Seals count from 1. Seal 0 is in no window, so only an act's transactions can name it.
using SealNumber = uint64_t;

inline constexpr size_t kWindowSeals = 64;

// The newest seal that is outside the window at `head`, or 0.
constexpr SealNumber before_window(SealNumber head) {
  return head > kWindowSeals ? head - kWindowSeals : 0;
}

enum class Verdict : uint8_t {
  committed,
  stale_root,         // Never commits. Prove again.
  transcript_failed,  // Never commits. Prove again.
  spent,              // Never commits: another transaction used a nullifier, request key or hint.
  under_signed,       // An act without valid signatures of a majority of the governors.
  out_of_turn,        // An act whose number is used, or that has expired.
};
constexpr Verdict last_value(Verdict) { return Verdict::out_of_turn; }

// For an abort, `position` is the number of records that had committed before it.
struct Receipt {
  Verdict verdict{};
  Position position = 0;
  bool operator==(const Receipt&) const = default;
};

}  // namespace pledger::ledger
