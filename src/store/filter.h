// A split-block Bloom filter: a lookup touches one cache line.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

namespace pledger::store {

// A key sets one bit in each of the eight 32-bit lanes of one block.
struct alignas(32) FilterBlock {
  std::array<uint32_t, 8> lanes{};

  // Uses the low half of the hash; the high half chooses the block.
  static FilterBlock of(uint64_t hash) {
    // The odd multipliers that Apache Parquet specifies for this kind of filter.
    constexpr std::array<uint32_t, 8> kMultipliers{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d,
                                                   0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31};
    FilterBlock key;
    for (size_t lane = 0; lane < key.lanes.size(); ++lane) {
      key.lanes[lane] = 1U << ((static_cast<uint32_t>(hash) * kMultipliers[lane]) >> 27);
    }
    return key;
  }

  void add(const FilterBlock& key) {
    for (size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] |= key.lanes[lane];
  }

  bool may_hold(const FilterBlock& key) const {
    uint32_t missing = 0;
    for (size_t lane = 0; lane < lanes.size(); ++lane) missing |= key.lanes[lane] & ~lanes[lane];
    return missing == 0;
  }
};

// Empty at first. A large one lies in huge pages: probes are random, so with small pages each
// would miss the TLB as well as the cache.
class Filter {
 public:
  explicit Filter(size_t entries);
  std::span<FilterBlock> blocks() const { return blocks_; }

 private:
  std::shared_ptr<void> memory_;
  std::span<FilterBlock> blocks_;
};

}  // namespace pledger::store
