#include "ledger/recent_keys.h"

#include <absl/hash/hash.h>
#include <absl/numeric/int128.h>

#include <algorithm>
#include <cmath>

namespace pledger::ledger {
namespace {

constexpr uint16_t kUsedBit = 0x8000;
// In buckets. A longer one means that the shard is about two thirds full.
constexpr size_t kLongestSearch = 8;
constexpr double kLeastSlotsForKey = 1.7;

size_t first_place(size_t buckets, uint64_t hash) {
  return absl::Uint128High64(absl::uint128(hash) * buckets);
}

}  // namespace

inline RecentKeys::Entry RecentKeys::entry_of(const RequestKey& key, Stamp stamp) {
  Entry entry{.stamp = stamp};
  static_assert(RequestKey::kSize == sizeof entry.tail + sizeof entry.head);
  std::memcpy(&entry.tail, key.bytes.data(), sizeof entry.tail);
  std::memcpy(&entry.head, key.bytes.data() + sizeof entry.tail, sizeof entry.head);
  return entry;
}

// Seeded anew in each process, so that nobody can search for keys that crowd one place. It only
// places a key: no answer depends on it.
[[gnu::flatten]] inline uint64_t RecentKeys::hash_of(const Entry& entry) {
  return absl::HashOf(entry.tail, entry.head);
}

inline RecentKeys::Stamp RecentKeys::age_of(Stamp stamp) const {
  return static_cast<Stamp>(static_cast<Stamp>(open_seal_) - stamp) % kUsedBit;
}

inline bool RecentKeys::is_live(Stamp stamp) const {
  // One comparison, with no branch: without its top bit, a stamp comes out as very old.
  return static_cast<Stamp>(age_of(stamp) | (~stamp & kUsedBit)) < kWindowSeals;
}

// The loops over a whole bucket have no branches, so that the compiler makes vector code of them.
inline uint16_t RecentKeys::live_slots(const Bucket& bucket) const {
  static constexpr auto kBits = [] {
    std::array<uint16_t, kSlots + 1> bits{};
    for (size_t at = 0; at < kSlots; ++at) bits[at] = 1U << at;
    return bits;
  }();
  uint16_t live = 0;
  for (size_t at = 0; at < kBits.size(); ++at) {
    live |= kBits[at] & static_cast<uint16_t>(-static_cast<int>(is_live(bucket.stamps[at])));
  }
  return live;
}

inline bool RecentKeys::contains(const Shard& shard, const Entry& entry, uint64_t hash) const {
  size_t place = first_place(shard.size(), hash);
  for (size_t searched = 0; searched < shard.size(); ++searched) {
    const Bucket& bucket = shard[place];
    uint16_t same_heads = 0;
    for (const uint16_t head : bucket.heads) same_heads += head == entry.head ? 1 : 0;
    for (size_t at = 0; same_heads > 0 && at < kSlots; ++at) {
      if (bucket.heads[at] == entry.head && bucket.tails[at] == entry.tail &&
          is_live(bucket.stamps[at])) {
        return true;
      }
    }
    if (!is_live(bucket.stamps.back())) break;
    if (++place == shard.size()) place = 0;
  }
  return false;
}

inline bool RecentKeys::insert(Shard& shard, const Entry& entry, uint64_t hash,
                               size_t most_buckets) const {
  size_t place = first_place(shard.size(), hash);
  for (size_t searched = 0; searched < std::min(most_buckets, shard.size()); ++searched) {
    Bucket& bucket = shard[place];
    const size_t at = std::countr_one(live_slots(bucket));
    if (at < kSlots) {
      bucket.heads[at] = entry.head;
      bucket.stamps[at] = entry.stamp;
      bucket.tails[at] = entry.tail;
      return true;
    }
    Stamp& overflow = bucket.stamps.back();
    if (!is_live(overflow) || age_of(entry.stamp) < age_of(overflow)) overflow = entry.stamp;
    if (++place == shard.size()) place = 0;
  }
  return false;
}

void RecentKeys::foresee(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  if (shards == by_contract_.end()) return;
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(entry_of(key));
    const Shard& shard = shards->second[hash % kShards];
    if (shard.empty()) continue;
    const Bucket& bucket = shard[first_place(shard.size(), hash)];
    __builtin_prefetch(&bucket);
    __builtin_prefetch(&bucket.tails.front());
    __builtin_prefetch(&bucket.tails.back());
  }
}

bool RecentKeys::has_any(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  return shards != by_contract_.end() && std::ranges::any_of(keys, [&](const RequestKey& key) {
           const Entry entry = entry_of(key);
           const uint64_t hash = hash_of(entry);
           return contains(shards->second[hash % kShards], entry, hash);
         });
}

void RecentKeys::add(const ContractId& contract, std::span<const RequestKey> keys,
                     SealNumber seal) {
  PLEDGER_CHECK(seal <= open_seal_ && seal >= first_kept(open_seal_ - 1));
  if (keys.empty()) return;
  Shards& shards = by_contract_[contract];
  for (const RequestKey& key : keys) {
    const Entry entry = entry_of(key, static_cast<Stamp>(seal | kUsedBit));
    const uint64_t hash = hash_of(entry);
    Shard& shard = shards[hash % kShards];
    if (insert(shard, entry, hash, kLongestSearch)) continue;
    rebuild(shards, hash % kShards);
    PLEDGER_CHECK(insert(shard, entry, hash, SIZE_MAX));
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

// Shards fill at the same rate. Each doubles from a size of its own, so that they come due evenly
// spread in time.
void RecentKeys::rebuild(Shards& shards, size_t index, size_t least_age) const {
  const Shard old = std::move(shards[index]);
  size_t live = 0;
  for (const Bucket& bucket : old) live += std::popcount(live_slots(bucket));
  double slots = kSlots * std::exp2(1.0 * index / kShards);
  while (slots < kLeastSlotsForKey * live) slots *= 2;
  Shard& shard = shards[index] = Shard(std::ceil(slots / kSlots));
  for (const Bucket& bucket : old) {
    for (uint16_t left = live_slots(bucket); left != 0; left &= left - 1) {
      const size_t at = std::countr_zero(left);
      const Entry entry{bucket.tails[at], bucket.heads[at], bucket.stamps[at]};
      if (age_of(entry.stamp) < least_age) continue;
      PLEDGER_CHECK(insert(shard, entry, hash_of(entry), SIZE_MAX));
    }
  }
}

}  // namespace pledger::ledger
