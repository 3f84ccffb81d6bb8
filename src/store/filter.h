// A split-block Bloom filter: a lookup touches one cache line.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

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

  void add(const FilterBlock& key) {
    for (size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] |= key.lanes[lane];
  }

  bool may_hold(const FilterBlock& key) const {
    uint32_t missing = 0;
    for (size_t lane = 0; lane < lanes.size(); ++lane) missing |= key.lanes[lane] & ~lanes[lane];
    return missing == 0;
  }
};

// At three bytes an entry, about one absent key in 20,000 passes.
constexpr size_t filter_blocks_for(size_t entries) { return entries * 3 / sizeof(FilterBlock) + 1; }

}  // namespace pledger::store
