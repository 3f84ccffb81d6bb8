#include "ledger/recent_keys.h"

#include <absl/hash/hash.h>
#include <absl/numeric/int128.h>

#include <algorithm>

namespace pledger::ledger {
namespace {

constexpr uint16_t kUsedBit = 0x8000;
// In buckets. A longer one means that the shard is about two thirds full.
constexpr size_t kLongestSearch = 12;

// Seeded anew in each process, so that nobody can search for keys that crowd one place. It only
// places a key: no answer depends on it.
uint64_t hash_of(const RequestKey& key) { return absl::HashOf(key); }

size_t first_place(size_t buckets, uint64_t hash) {
  return absl::Uint128High64(absl::uint128(hash) * buckets);
}

}  // namespace

void RecentKeys::foresee(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  if (shards == by_contract_.end()) return;
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(key);
    const Shard& shard = shards->second[hash % kShards];
    __builtin_prefetch(shard.data() + first_place(shard.size(), hash));
  }
}

bool RecentKeys::has_any(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  return shards != by_contract_.end() && std::ranges::any_of(keys, [&](const RequestKey& key) {
           const uint64_t hash = hash_of(key);
           return contains(shards->second[hash % kShards], key, hash);
         });
}

void RecentKeys::add(const ContractId& contract, std::span<const RequestKey> keys,
                     SealNumber seal) {
  PLEDGER_CHECK(seal <= open_seal_ && seal >= first_kept(open_seal_ - 1));
  if (keys.empty()) return;
  Shards& shards = by_contract_[contract];
  const auto stamp = static_cast<Stamp>(seal | kUsedBit);
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(key);
    Shard& shard = shards[hash % kShards];
    if (insert(shard, {key, stamp}, hash, kLongestSearch)) continue;
    rebuild(shards, hash % kShards);
    PLEDGER_CHECK(insert(shard, {key, stamp}, hash, shard.size()));
  }
}

void RecentKeys::forget_unsealed() {
  for (auto& [contract, shards] : by_contract_) {
    for (size_t index = 0; index < kShards; ++index) rebuild(shards, index, 1);
  }
}

// Rebuilding one shard for each seal gives memory back after a peak, and drops every expired key
// long before its stamp comes round again.
void RecentKeys::advance() {
  static_assert(kShards + kWindowSeals < kUsedBit);
  ++open_seal_;
  for (auto& [contract, shards] : by_contract_) rebuild(shards, open_seal_ % kShards);
}

size_t RecentKeys::age_of(Stamp stamp) const { return (open_seal_ - stamp) % kUsedBit; }

bool RecentKeys::is_live(Stamp stamp) const {
  // One comparison, with no branch: without its top bit, a stamp comes out as very old.
  return (age_of(stamp) | (~stamp & kUsedBit)) < kWindowSeals;
}

bool RecentKeys::contains(const Shard& shard, const RequestKey& key, uint64_t hash) const {
  size_t place = first_place(shard.size(), hash);
  for (size_t searched = 0; searched < shard.size(); ++searched) {
    const Bucket& bucket = shard[place];
    for (const Slot& slot : bucket.slots) {
      if (slot.key == key && is_live(slot.stamp)) return true;
    }
    if (!is_live(bucket.overflow)) break;
    if (++place == shard.size()) place = 0;
  }
  return false;
}

bool RecentKeys::insert(Shard& shard, const Slot& slot, uint64_t hash, size_t most_buckets) const {
  size_t place = first_place(shard.size(), hash);
  for (size_t searched = 0; searched < std::min(most_buckets, shard.size()); ++searched) {
    Bucket& bucket = shard[place];
    // Which slot is free cannot be predicted, so a mask is quicker than a branch for each.
    unsigned free = 0;
    for (size_t at = 0; at < bucket.slots.size(); ++at) {
      free |= (is_live(bucket.slots[at].stamp) ? 0U : 1U) << at;
    }
    if (free != 0) {
      bucket.slots[std::countr_zero(free)] = slot;
      return true;
    }
    if (!is_live(bucket.overflow) || age_of(slot.stamp) < age_of(bucket.overflow)) {
      bucket.overflow = slot.stamp;
    }
    if (++place == shard.size()) place = 0;
  }
  return false;
}

// Shards fill at the same rate. Each gets a different amount of room, so that they come due at
// different times.
void RecentKeys::rebuild(Shards& shards, size_t index, size_t least_age) const {
  std::vector<Slot> kept;
  for (const Bucket& bucket : shards[index]) {
    std::ranges::copy_if(bucket.slots, std::back_inserter(kept), [&](const Slot& slot) {
      return is_live(slot.stamp) && age_of(slot.stamp) >= least_age;
    });
  }
  const size_t slots = 2 * kept.size() + kept.size() * index / kShards;
  Shard& shard = shards[index] = Shard(slots / Bucket{}.slots.size() + 1);
  for (const Slot& slot : kept) PLEDGER_CHECK(insert(shard, slot, hash_of(slot.key), shard.size()));
}

}  // namespace pledger::ledger
