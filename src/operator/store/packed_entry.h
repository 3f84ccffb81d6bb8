// A spent nullifier as it is stored: its first 16 bytes, 6 of position, and a flag for 16 of id.
#pragma once

#include "ledger/spent_set.h"

namespace pledger::store {

using HashKey = Blob<16, struct HashKeyTag>;

// A client can grind some bytes of a nullifier. It cannot aim at one file or one part of a filter,
// because each disk places nullifiers by a hash under its own random key.
uint64_t keyed_hash(const HashKey& key, const uint8_t* nullifier);

// `keyed_hash`, remembered for the last few nullifiers: each is foreseen, looked up and then added.
class RecentHashes {
 public:
  explicit RecentHashes(const HashKey& key);
  const HashKey& key() const { return key_; }
  uint64_t of(const ledger::Nullifier& nullifier);

 private:
  HashKey key_;
  std::array<std::pair<ledger::Nullifier, uint64_t>, 128> recent_;
};

// Points at an entry's bytes. To be compared, the nullifier alone is enough.
struct PackedEntry {
  uint64_t hash = 0;
  const uint8_t* start = nullptr;

  ByteView bytes() const;
  ledger::ShortNullifier nullifier() const;
  ledger::Spend spend() const;

  bool operator==(const PackedEntry& other) const {
    return hash == other.hash &&
           std::memcmp(start, other.start, ledger::ShortNullifier::kSize) == 0;
  }
};

inline constexpr size_t kMaxPackedBytes = 39;

// Returns where the entry starts.
const uint8_t* append_packed(Bytes& packed, const ledger::SpentEntry& entry);

// These take entries back to back. Only the first is safe on bytes that may be damaged.
bool is_whole_entries(ByteView packed);
void unpack_into(std::vector<PackedEntry>& entries, const HashKey& key, ByteView packed);
std::optional<ledger::Spend> find_packed(ByteView packed, const PackedEntry& wanted);

}  // namespace pledger::store
