#include "cluster/note_values.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <random>

#include "base/check.h"

namespace pledger::cluster {
namespace {

// The sum of eight random bytes is close to normal, with a sigma of 209.
constexpr double kStepsInDoublingAtSpreadOne = 209 * std::numbers::ln2;
constexpr double kLeastSpread = 0.01;
constexpr int64_t kWholeShare = 256;

// In integers, since the last bit of std::exp differs between processors.
int64_t log_normal(uint64_t random_bytes, int64_t steps_in_doubling) {
  int64_t steps = 0;
  for (; random_bytes != 0; random_bytes >>= 8) steps += static_cast<uint8_t>(random_bytes);
  return (steps_in_doubling + steps % steps_in_doubling) << (steps / steps_in_doubling);
}

std::vector<int64_t> draw_weights(size_t count, uint64_t seed, double spread) {
  PLEDGER_CHECK(spread <= kMaxSpread);
  std::vector<int64_t> weights(count, 1);
  if (spread < kLeastSpread) return weights;
  const int64_t steps_in_doubling = std::lround(kStepsInDoublingAtSpreadOne / spread);
  std::mt19937_64 random(seed);
  for (size_t i = 0; i < count; ++i) {
    const bool is_change = i % 2 == 1;
    const int64_t share = is_change ? 1 + static_cast<uint8_t>(random()) : kWholeShare;
    weights[i] = log_normal(random(), steps_in_doubling) * share;
  }
  return weights;
}

}  // namespace

std::vector<notes::Amount> note_values(notes::Amount total, size_t count, uint64_t seed,
                                       double spread) {
  const std::vector<int64_t> weights =
      draw_weights(std::min<size_t>(count, total.cents), seed, spread);
  const absl::int128 whole = std::accumulate(weights.begin(), weights.end(), absl::int128());
  const int64_t to_share = total.cents - std::ssize(weights);
  std::vector<notes::Amount> values;
  values.reserve(weights.size());
  // Rounding the running sum, and not each value, leaves no remainder.
  absl::int128 weight_so_far = 0;
  int64_t shared = 0;
  for (const int64_t weight : weights) {
    weight_so_far += weight;
    const auto now_shared = static_cast<int64_t>(weight_so_far * to_share / whole);
    values.push_back({1 + now_shared - shared});
    shared = now_shared;
  }
  return values;
}

}  // namespace pledger::cluster
