// A split-block Bloom filter: a lookup touches one cache line.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace pledger::store {

// A key sets one bit in each of the sixteen 32-bit lanes of one block.
struct alignas(64) FilterBlock {
  using Lanes = std::array<uint32_t, 16>;
  Lanes lanes{};

  // Uses the low half of the hash; the high half chooses the block.
  static FilterBlock of(uint64_t hash) {
    // Any unrelated odd numbers would do. These are SHA-256's first round constants, made odd.
    constexpr Lanes kMultipliers{0x428a2f99, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5,
                                 0x3956c25b, 0x59f111f1, 0x923f82a5, 0xab1c5ed5,
                                 0xd807aa99, 0x12835b01, 0x243185bf, 0x550c7dc3,
                                 0x72be5d75, 0x80deb1ff, 0x9bdc06a7, 0xc19bf175};
    FilterBlock key;
    for (size_t lane = 0; lane < key.lanes.size(); ++lane) {
      key.lanes[lane] = 1U << ((static_cast<uint32_t>(hash) * kMultipliers[lane]) >> 27);
    }
    return key;
  }

  void add_to(std::span<uint32_t> block) const {
    for (size_t lane = 0; lane < lanes.size(); ++lane) block[lane] |= lanes[lane];
  }
};

// A lane halves the absent keys that pass, for 1.5 bits an entry. So the first lanes of each block
// are by themselves as good a Bloom filter as any of their size. About one key in 20,000 passes all
// sixteen, one in 200 passes eight, and one in 16 passes four.
inline constexpr size_t kAllLanes = std::tuple_size_v<FilterBlock::Lanes>;
inline constexpr size_t kFewestLanes = 4;

// `lanes` are the first of a block, and a multiple of kFewestLanes.
inline bool may_hold(std::span<const uint32_t> lanes, const FilterBlock& key) {
  uint32_t missing = 0;
  for (size_t first = 0; first < lanes.size() && missing == 0; first += kFewestLanes) {
    for (size_t at = 0; at < kFewestLanes; ++at)
      missing |= key.lanes[first + at] & ~lanes[first + at];
  }
  return missing == 0;
}

constexpr size_t filter_blocks_for(size_t entries) { return entries * 3 / sizeof(FilterBlock) + 1; }
constexpr size_t filter_bytes(size_t entries, size_t lanes) {
  return filter_blocks_for(entries) * lanes * sizeof(uint32_t);
}

}  // namespace pledger::store
