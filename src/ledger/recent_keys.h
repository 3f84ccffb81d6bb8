// The request keys that committed transactions used within the window of roots.
//
// A key stays until no valid root is older than the seal that holds it. So of two transactions for
// one request, the second either names a root that covers the first, and then its wallet knew of
// it, or finds its key here. Keys expire by seal, never by time.
#pragma once

#include <map>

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
  // A key is kept in two parts, so that one vector instruction compares the heads of a bucket.
  struct Entry {
    uint64_t tail = 0;
    uint16_t head = 0;
    Stamp stamp = 0;
  };
  // Three cache lines. A key goes to the first bucket, from its own on, that has an empty or
  // expired slot. So nothing is ever erased, and a steady load needs no rebuilding. Buckets are
  // wide because only the first is fetched ahead, and a search that goes on waits for memory.
  static constexpr size_t kSlots = 15;
  struct alignas(64) Bucket {
    std::array<uint16_t, kSlots + 1> heads;
    std::array<Stamp, kSlots + 1> stamps;  // The last is of the youngest key that found no room.
    std::array<uint64_t, kSlots> tails;
  };
  using Shard = std::vector<Bucket>;
  // At full load there are twenty million keys, and rebuilding them at once would stall replay.
  static constexpr size_t kShards = 1024;
  using Shards = std::array<Shard, kShards>;

  static Entry entry_of(const RequestKey& key, Stamp stamp = 0);
  static uint64_t hash_of(const Entry& entry);
  // Seals since the stamped one. It is 0 for the open seal.
  Stamp age_of(Stamp stamp) const;
  bool is_live(Stamp stamp) const;
  uint16_t live_slots(const Bucket& bucket) const;  // A bit for each.
  bool contains(const Shard& shard, const Entry& entry, uint64_t hash) const;
  // Fails if it finds no room in so many buckets.
  bool insert(Shard& shard, const Entry& entry, uint64_t hash, size_t most_buckets) const;
  // Keeps the live keys that are at least `least_age` old.
  void rebuild(Shards& shards, size_t index, size_t least_age = 0) const;

  SealNumber open_seal_;
  std::map<ContractId, Shards> by_contract_;
};

}  // namespace pledger::ledger
