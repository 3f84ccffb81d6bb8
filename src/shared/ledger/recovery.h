// When the validators can no longer commit, a majority of the banks starts a new epoch. Their act
// is a link in the chain of updates of validator_set.h, which names the new validators.
//
// The new epoch begins with two seals that have no rows. The first records the link. The second
// moves the end of the tree to `first_position`, and leaves no earlier root valid.
#pragma once

#include "ledger/certificate.h"

namespace pledger::ledger {

using Epoch = uint32_t;  // 0 until the first recovery.

// A set's version counts its updates within the epoch, so a later epoch's is always higher.
constexpr uint64_t first_version_of(Epoch epoch) { return uint64_t{epoch} << 32; }
constexpr Epoch epoch_of(uint64_t version) { return version >> 32; }

// The last seal that a recovery keeps. Whatever the old validators committed after it is lost.
struct KeptSeal {
  SealNumber number = 0;
  SealHash hash;
  Position end = 0;
  LogPoint closed_at;
  bool operator==(const KeptSeal&) const = default;
};

inline KeptSeal kept_seal(const SealHeader& header) {
  return {header.number, hash_of(header), header.end, header.closed_at};
}

// Where so many of the epoch's first seals end in the new log, which has no entries for them.
constexpr LogPoint point_of_first_seals(const KeptSeal& kept, SealNumber count) {
  return {kept.closed_at.index + count, kept.closed_at.term + 1};
}

using RosterHash = Digest<struct RosterHashTag>;

struct Recovery {
  Epoch epoch = 0;  // It may skip some. Of two acts, the one with the later epoch counts.
  KeptSeal kept;
  Position first_position = 0;
  uint64_t changes = 0;  // The orders to change the validators so far, which all lapse.
  uint16_t old_disks =
      0;              // The bound with which it starts, for validators that have no ledger yet.
  RosterHash roster;  // Of every validator before it, so that the link's ids mean just those.
  // The charter names no bank, so the old voters vouch for them. This is their newest certificate.
  Certificate certificate;
  std::vector<crypto::SignerKey> governors;
  bool operator==(const Recovery&) const = default;
};

struct EndorsedRecovery {
  Recovery terms;
  std::vector<Endorsement> endorsements;
};

// Nobody knows how many positions the old validators used, or will use behind a partition. So each
// epoch leaves room for a month at 2,000 records a second. The first nine epochs' positions have 11
// digits, which is as many as a spreadsheet shows of a payment's id.
constexpr Position first_position_after(Position end, Epoch from, Epoch to) {
  constexpr Position kStride = 5'000'000'000;
  return (end / kStride + 1 + (to - from)) * kStride;
}

inline constexpr const char* kEpochField = "epoch";  // EpochStart. Epoch 0 has none.

struct EpochStart {
  Epoch epoch = 0;
  Position first_position = 0;
};

EpochStart epoch_start_of(const Fields& fields);

// Where the tree must be padded to, by Frontier::skip_to, before the seal that follows these
// fields. It is `end` itself, unless that seal is the second of an epoch.
Position start_of_next_seal(const Fields& fields, Position end);

}  // namespace pledger::ledger
