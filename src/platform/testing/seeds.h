// The seeds of property tests. They are fixed, unless PLEDGER_ROUND names another round of them,
// as scripts/properties does.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>

namespace pledger {

// The seed with this number in the present round. In round 0 it is the number itself.
inline uint32_t test_seed(uint32_t number) {
  constexpr uint32_t kSeedsInARound = 10'007;  // A prime, since tests vary sizes by remainders.
  const char* round = std::getenv("PLEDGER_ROUND");
  return number + kSeedsInARound * (round != nullptr ? std::stoul(round) : 0);
}

inline auto test_seeds(uint32_t first, uint32_t last) {
  return std::views::iota(first, last + 1) | std::views::transform(test_seed);
}

}  // namespace pledger
