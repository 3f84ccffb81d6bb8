// What the ledger records about old seals that the validators keep as Reed-Solomon shards. It has
// the same size at any age: the segments' descriptions form a hash chain, of which it has the end.
#pragma once

#include "ledger/fields.h"

namespace pledger::ledger {

using SegmentHash = Digest<struct SegmentHashTag>;
using CheckpointHash = Digest<struct CheckpointHashTag>;
using HolderId = uint16_t;  // A validator's id, which no other validator ever gets.

// The field of kSystem that holds the CodedHistory.
inline constexpr const char* kCodedField = "coded";

// Below the first, shards would save too little. The code's field has room for the second.
inline constexpr size_t kFewestHolders = 7;
inline constexpr size_t kMostHolders = 255;

constexpr bool is_coded_among(size_t validators) {
  return validators >= kFewestHolders && validators <= kMostHolders;
}

// How many shards rebuild a new segment: its `k`.
constexpr size_t shards_needed(size_t validators) { return validators / 3; }

// The number of holders for which every majority of the validators has `needed` shards.
constexpr size_t holders_needed(size_t validators, size_t needed) {
  return validators - (validators / 2 + 1) + needed;
}

// One start of a validator said that its shard was synced. A later start may have lost the disk.
struct Holding {
  HolderId holder = 0;
  uint64_t nonce = 0;
  bool operator==(const Holding&) const = default;
};

struct CodedHistory {
  uint64_t segments = 0;
  SealNumber through = 0;  // The last seal of the last segment. Whole copies up to it may go.
  SegmentHash last;        // Of the last segment.
  std::vector<Holding> holdings;  // Of the last segment, by rising id.
  // The hash of the ledger's checkpoint, one seal before this record was written. A snapshot is
  // that checkpoint with its nullifiers.
  CheckpointHash snapshot;
  bool operator==(const CodedHistory&) const = default;
};

// No segments, if the ledger has recorded none.
CodedHistory coded_history_of(const Fields& fields);
// What one seal's changes record, if anything.
std::optional<CodedHistory> coded_history_in(std::span<const FieldChange> changes);

}  // namespace pledger::ledger
