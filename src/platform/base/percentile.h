#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace pledger {

// The least value that `share` of them do not exceed. `sorted` is not empty.
template <class T>
const T& percentile(const std::vector<T>& sorted, double share) {
  const auto rank = static_cast<size_t>(std::ceil(share * static_cast<double>(sorted.size())));
  return sorted.at(std::max<size_t>(rank, 1) - 1);
}

}  // namespace pledger
