// What the ledger keeps of a spent nullifier, and the hash of all that it keeps.
#pragma once

#include <optional>

#include "ledger/types.h"

namespace pledger::ledger {

// The spent set keeps the first 16 bytes of each of these, and seals keep all 32. A repeat always
// has the same first bytes, so none is ever accepted. That a new nullifier matches an old one is as
// unlikely as guessing a 128-bit key.
using ShortNullifier = Blob<16, struct ShortNullifierTag>;
using ShortId = Blob<16, struct ShortIdTag>;
ShortNullifier shortened(const Nullifier& nullifier);
ShortId shortened(const RecordId& id);

// Who used a nullifier. Only a transaction's first nullifier carries its id: that is how a resent
// transaction finds its receipt, with no index of ids.
struct Spend {
  Position position = 0;
  std::optional<ShortId> id;
  bool operator==(const Spend&) const = default;
};

// A sum of the entries' hashes, so that it can be checked in any order. It shows that a copy of the
// set is damaged or incomplete. It is no defence against a validator that forges one on purpose.
struct SpentHash {
  uint64_t count = 0;
  std::array<uint64_t, 4> sum{};
  bool operator==(const SpentHash&) const = default;

  void add(const ShortNullifier& nullifier, const Spend& spend);
  SpentHash& operator+=(const SpentHash& other);
};

}  // namespace pledger::ledger
