#include "ledger/recent_keys.h"

#include <absl/hash/hash.h>
#include <absl/numeric/int128.h>

#include <algorithm>
#include <cmath>

namespace pledger::ledger {
namespace {

constexpr uint16_t kUsedBit = 0x8000;
// In buckets. A longer one means that the index is about two thirds full.
constexpr size_t kLongestSearch = 8;
constexpr double kLeastSlotsForKey = 1.7;
// An index grows straight to the size that the present rate will need, but a short burst must not
// claim the memory of a flood.
constexpr size_t kMostGrowth = 6;
constexpr size_t kPrefetchAhead = 16;
constexpr SealNumber kSealsBetweenRenewals = 16;

// The place, the print and the shard come from different bits of the hash.
size_t first_place(size_t buckets, uint64_t hash) {
  return absl::Uint128High64(absl::uint128(hash) * buckets);
}

void prefetch(auto index, uint64_t hash) {
  __builtin_prefetch(index.data() + first_place(index.size(), hash));
}

uint16_t print_of(uint64_t hash) { return hash >> 8; }

uint16_t stamp_of(SealNumber seal) { return seal | kUsedBit; }

}  // namespace

// Seeded anew in each process, so that nobody can search for keys that crowd one place. It only
// places a key: no answer depends on it.
[[gnu::flatten]] inline uint64_t RecentKeys::hash_of(const RequestKey& key) {
  uint64_t first = 0;
  uint16_t rest = 0;
  static_assert(RequestKey::kSize == sizeof first + sizeof rest);
  std::memcpy(&first, key.bytes.data(), sizeof first);
  std::memcpy(&rest, key.bytes.data() + sizeof first, sizeof rest);
  return absl::HashOf(first, rest);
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

inline bool RecentKeys::contains(const Shard& shard, const RequestKey& key, uint64_t hash) const {
  const std::span<const Bucket> index = shard.index.items();
  const uint16_t print = print_of(hash);
  size_t place = first_place(index.size(), hash);
  for (size_t searched = 0; searched < index.size(); ++searched) {
    const Bucket& bucket = index[place];
    uint16_t same_prints = 0;
    for (const uint16_t one : bucket.prints) same_prints += one == print ? 1 : 0;
    for (size_t at = 0; same_prints > 0 && at < kSlots; ++at) {
      if (bucket.prints[at] != print || !is_live(bucket.stamps[at])) continue;
      const std::vector<RequestKey>& keys = shard.keys[bucket.stamps[at] % kWindowSeals];
      if (std::ranges::any_of(keys, [&](const RequestKey& one) {
            return std::memcmp(&one, &key, sizeof key) == 0;
          })) {
        return true;
      }
    }
    if (!is_live(bucket.stamps.back())) break;
    if (++place == index.size()) place = 0;
  }
  return false;
}

inline bool RecentKeys::insert(std::span<Bucket> index, uint64_t hash, Stamp stamp,
                               size_t most_buckets) const {
  size_t place = first_place(index.size(), hash);
  for (size_t searched = 0; searched < std::min(most_buckets, index.size()); ++searched) {
    Bucket& bucket = index[place];
    const size_t at = std::countr_one(live_slots(bucket));
    if (at < kSlots) {
      bucket.prints[at] = print_of(hash);
      bucket.stamps[at] = stamp;
      return true;
    }
    Stamp& overflow = bucket.stamps.back();
    if (!is_live(overflow) || age_of(stamp) < age_of(overflow)) overflow = stamp;
    if (++place == index.size()) place = 0;
  }
  return false;
}

void RecentKeys::foresee(const ContractId& contract, std::span<const RequestKey> keys) const {
  const auto shards = by_contract_.find(contract);
  if (shards == by_contract_.end()) return;
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(key);
    prefetch(shards->second[hash % kShards].index.items(), hash);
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
  for (const RequestKey& key : keys) {
    const uint64_t hash = hash_of(key);
    Shard& shard = shards[hash % kShards];
    shard.keys[seal % kWindowSeals].push_back(key);
    if (!insert(shard.index.items(), hash, stamp_of(seal), kLongestSearch)) {
      reindex(shards, hash % kShards);
    }
  }
}

// Their slots stay until they expire, and match no key.
void RecentKeys::forget_unsealed() {
  for (auto& [contract, shards] : by_contract_) {
    for (Shard& shard : shards) shard.keys[open_seal_ % kWindowSeals].clear();
  }
}

// Renewing each index now and then gives memory back after a peak, and drops every expired slot
// long before its stamp comes round again.
void RecentKeys::advance() {
  static_assert(kUsedBit % kWindowSeals == 0);  // So a stamp names its place in the ring.
  static_assert(kShards * kSealsBetweenRenewals + kWindowSeals < kUsedBit);
  ++open_seal_;
  for (auto& [contract, shards] : by_contract_) {
    for (Shard& shard : shards) {
      // The expired seal's room is used again, if it suits the present rate.
      const size_t expected = shard.keys[(open_seal_ - 1) % kWindowSeals].size();
      std::vector<RequestKey>& keys = shard.keys[open_seal_ % kWindowSeals];
      keys.clear();
      if (keys.capacity() > 2 * expected) keys.shrink_to_fit();
      if (keys.capacity() < expected) keys.reserve(expected + expected / 4);
    }
    if (open_seal_ % kSealsBetweenRenewals == 0) {
      reindex(shards, open_seal_ / kSealsBetweenRenewals % kShards);
    }
  }
}

// Shards fill at the same rate. Each doubles from a size of its own, so that they come due evenly
// spread in time.
void RecentKeys::reindex(Shards& shards, size_t which) const {
  Shard& shard = shards[which];
  size_t live = 0;
  for (const std::vector<RequestKey>& keys : shard.keys) live += keys.size();
  const size_t at_present_rate = kWindowSeals * shard.keys[(open_seal_ - 1) % kWindowSeals].size();
  const size_t expected = std::clamp(at_present_rate, live, kMostGrowth * live);
  double slots = kSlots * std::exp2(1.0 * which / kShards);
  while (slots < kLeastSlotsForKey * expected) slots *= 2;
  shard.index = LargeArray<Bucket>(std::ceil(slots / kSlots), Placement::warm);
  const std::span<Bucket> index = shard.index.items();
  for (SealNumber seal = first_kept(open_seal_ - 1); seal <= open_seal_; ++seal) {
    const std::vector<RequestKey>& keys = shard.keys[seal % kWindowSeals];
    for (size_t at = 0; at < keys.size(); ++at) {
      if (at + kPrefetchAhead < keys.size()) prefetch(index, hash_of(keys[at + kPrefetchAhead]));
      PLEDGER_CHECK(insert(index, hash_of(keys[at]), stamp_of(seal), SIZE_MAX));
    }
  }
}

}  // namespace pledger::ledger
