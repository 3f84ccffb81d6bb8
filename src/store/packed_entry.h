// A spent nullifier as it is stored: its 32 bytes, 6 of position, and a flag for 32 more of id.
#pragma once

#include "ledger/spent_set.h"

namespace pledger::store {

using HashKey = Blob<16, struct HashKeyTag>;

// A client can grind some bytes of a nullifier. It cannot aim at one file or one part of a filter,
// because each disk places nullifiers by a hash under its own random key.
uint64_t keyed_hash(const HashKey& key, const uint8_t* nullifier);

// Points at an entry's bytes. To be compared or hashed, the nullifier alone is enough.
struct PackedEntry {
  uint64_t hash = 0;
  const uint8_t* start = nullptr;

  ByteView bytes() const;
  ledger::Spend spend() const;

  bool operator==(const PackedEntry& other) const {
    return hash == other.hash && std::memcmp(start, other.start, ledger::Nullifier::kSize) == 0;
  }
  struct Hash {
    size_t operator()(const PackedEntry& entry) const { return entry.hash; }
  };
};

Bytes pack(std::span<const ledger::SpentEntry> entries);

// Both take entries back to back, as `pack` wrote them.
void unpack_into(std::vector<PackedEntry>& entries, const HashKey& key, ByteView packed);
std::optional<ledger::Spend> find_packed(ByteView packed, const ledger::Nullifier& nullifier);

}  // namespace pledger::store
