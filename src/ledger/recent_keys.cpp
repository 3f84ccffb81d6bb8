#include "ledger/recent_keys.h"

#include <absl/hash/hash.h>
#include <absl/numeric/int128.h>

#include <algorithm>

namespace pledger::ledger {
namespace {

constexpr uint16_t kUsedBit = 0x8000;
constexpr size_t kLeastSlots = 8;

// Seeded anew in each process, so that nobody can search for keys that crowd one place. It only
// places a key: no answer depends on it.
uint64_t hash_of(const RequestKey& key) { return absl::HashOf(key); }

size_t first_place(size_t slots, uint64_t hash) {
  return absl::Uint128High64(absl::uint128(hash) * slots);
}

}  // namespace

void RecentKeys::foresee(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  if (shards == by_contract_.end()) return;
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(key);
    const std::vector<Slot>& slots = shards->second[hash % kShards].slots;
    __builtin_prefetch(slots.data() + first_place(slots.size(), hash));
  }
}

bool RecentKeys::has_any(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  return shards != by_contract_.end() && std::ranges::any_of(keys, [&](const RequestKey& key) {
           const uint64_t hash = hash_of(key);
           const Shard& shard = shards->second[hash % kShards];
           return !shard.slots.empty() && is_live(shard.slots[place_of(shard, key, hash)]);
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
    if (4 * shard.used >= 3 * shard.slots.size()) rebuild(shards, hash % kShards);
    Slot& slot = shard.slots[place_of(shard, key, hash)];
    if (slot.stamp == 0) ++shard.used;
    if (slot.stamp == 0 || age_of(stamp) < age_of(slot.stamp)) slot = {key, stamp};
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

bool RecentKeys::is_live(const Slot& slot) const {
  return slot.stamp != 0 && age_of(slot.stamp) < kWindowSeals;
}

// The key's slot, or else the empty one where it belongs.
size_t RecentKeys::place_of(const Shard& shard, const RequestKey& key, uint64_t hash) {
  size_t place = first_place(shard.slots.size(), hash);
  while (shard.slots[place].stamp != 0 && shard.slots[place].key != key) {
    if (++place == shard.slots.size()) place = 0;
  }
  return place;
}

// Shards fill at the same rate. Each gets a different amount of room, so that they come due at
// different times.
void RecentKeys::rebuild(Shards& shards, size_t index, size_t least_age) const {
  std::vector<Slot> kept = std::move(shards[index].slots);
  std::erase_if(kept,
                [&](const Slot& slot) { return !is_live(slot) || age_of(slot.stamp) < least_age; });
  const size_t room = kLeastSlots + 2 * kept.size() + kept.size() * index / kShards;
  Shard& shard = shards[index] = {std::vector<Slot>(room), kept.size()};
  for (const Slot& slot : kept) shard.slots[place_of(shard, slot.key, hash_of(slot.key))] = slot;
}

}  // namespace pledger::ledger
