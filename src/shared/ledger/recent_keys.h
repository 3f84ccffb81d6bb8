// The request keys that committed transactions used within the window of roots.
//
// A key stays until no valid root is older than the seal that holds it. So of two transactions for
// one request, the second either names a root that covers the first, and then its wallet knew of
// it, or finds its key here. Keys expire by seal, never by time.
#pragma once

#include <map>

#include "base/large_array.h"
#include "ledger/transaction.h"

namespace pledger::ledger {

// Exact, and scoped by contract, so that no contract can block another's requests.
class RecentKeys {
 public:
  explicit RecentKeys(SealNumber head = 0) : open_seal_(head + 1) {}

  // The first seal whose keys still count when `head` is the newest.
  static SealNumber first_kept(SealNumber head) {
    return head < kWindowSeals ? 1 : head + 2 - kWindowSeals;
  }

  // Starts to fetch the memory that looking these up will need.
  void foresee(const ContractId& contract, std::span<const RequestKey> keys) const;
  bool has_any(const ContractId& contract, std::span<const RequestKey> keys) const;
  // `seal` holds them: it is the one after the head, or an earlier one that still counts.
  void add(const ContractId& contract, std::span<const RequestKey> keys, SealNumber seal);
  // Takes back the keys of the seal after the head.
  void forget_unsealed();
  // Moves the head on by one seal.
  void advance();

 private:
  // The low bits of a seal's number, with the top bit set. Zero marks an empty slot.
  using Stamp = uint16_t;
  // One cache line of the index, with a few bits of each key's hash and the seal that holds it. A
  // key goes to the first bucket, from its own on, that has an empty or expired slot. So nothing is
  // ever erased, and a steady load needs no rebuilding. Buckets are wide because only the first is
  // fetched ahead, and a search that goes on waits for memory.
  static constexpr size_t kSlots = 15;
  struct alignas(64) Bucket {
    std::array<uint16_t, kSlots + 1> prints;
    std::array<Stamp, kSlots + 1> stamps;  // The last is of the youngest key that found no room.
  };
  // The keys themselves are only appended to, and are read only when a print matches. So nearly
  // every lookup touches one line, of an index that is smaller than the keys.
  struct Shard {
    LargeArray<Bucket> index;
    std::array<std::vector<RequestKey>, kWindowSeals> keys;  // By seal, in a ring.
  };
  // At full load there are twenty million keys. Indexing them all anew would stall replay, and one
  // seal's would take too long to search.
  static constexpr size_t kShards = 64;
  using Shards = std::array<Shard, kShards>;

  static uint64_t hash_of(const RequestKey& key);
  // Seals since the stamped one. It is 0 for the open seal.
  Stamp age_of(Stamp stamp) const;
  bool is_live(Stamp stamp) const;
  uint16_t live_slots(const Bucket& bucket) const;  // A bit for each.
  bool contains(const Shard& shard, const RequestKey& key, uint64_t hash) const;
  // Fails if it finds no room in so many buckets.
  bool insert(std::span<Bucket> index, uint64_t hash, Stamp stamp, size_t most_buckets) const;
  // Makes a shard's index anew from its keys.
  void reindex(Shards& shards, size_t which) const;

  SealNumber open_seal_;
  std::map<ContractId, Shards> by_contract_;
};

}  // namespace pledger::ledger
