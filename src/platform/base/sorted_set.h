#pragma once

#include <algorithm>
#include <functional>

namespace pledger {

// Whether the values rise strictly, so that none is there twice.
bool is_sorted_set(const std::ranges::range auto& values) {
  return std::ranges::adjacent_find(values, std::greater_equal{}) == std::ranges::end(values);
}

}  // namespace pledger
