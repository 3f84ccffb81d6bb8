#pragma once

#include <cstddef>
#include <cstdint>

namespace pledger::store {

// The hashes whose top 2 × depth bits are `prefix`. Each range has four children.
struct HashRange {
  uint8_t depth = 0;
  uint32_t prefix = 0;

  static HashRange holding(uint64_t hash, uint8_t depth) {
    return {depth, static_cast<uint32_t>((hash >> 32) >> (32 - 2 * depth))};
  }
  HashRange child(uint32_t quarter) const {
    return {static_cast<uint8_t>(depth + 1), prefix * 4 + quarter};
  }
  uint64_t first() const { return (uint64_t{prefix} << (32 - 2 * depth)) << 32; }
  uint64_t last() const { return first() | (UINT64_MAX >> (2 * depth)); }
  bool holds(uint64_t hash) const { return first() <= hash && hash <= last(); }
  bool overlaps(const HashRange& other) const {
    return holds(other.first()) || other.holds(first());
  }
  // Which of `parts` equal parts of the range holds the hash.
  size_t part_of(uint64_t hash, size_t parts) const {
    return (((hash << (2 * depth)) >> 32) * parts) >> 32;
  }
  auto operator<=>(const HashRange&) const = default;
};

}  // namespace pledger::store
