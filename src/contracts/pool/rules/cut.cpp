#include "contracts/pool/rules/cut.h"

#include <absl/numeric/int128.h>

#include <algorithm>

namespace pledger::pool {
namespace {

// The last piece of each note.
constexpr std::array<int64_t, 6> kNoteEnds{1, 2, 4, 8, 20, kOpeningPieces};

int64_t weight_of_first(int64_t pieces) {
  int64_t weight = 0;
  for (int64_t k = 1; k <= pieces; ++k) weight += 1'000'000'000 / (k * k);
  return weight;
}

}  // namespace

std::vector<Output> cut(Amount amount, uint16_t pieces, Balances (*side)(Amount)) {
  const int64_t last = std::clamp<int64_t>(pieces, 1, kOpeningPieces);
  const auto value_of_first = [&](int64_t count) {
    return static_cast<int64_t>(absl::int128(amount.cents) * weight_of_first(count) /
                                weight_of_first(last));
  };
  std::vector<Output> outputs;
  int64_t begin = 0;
  for (const int64_t note_end : kNoteEnds) {
    const int64_t end = std::min(note_end, last);
    const int64_t cents = value_of_first(end) - value_of_first(begin);
    if (cents > 0) {
      outputs.push_back({side({cents}), static_cast<uint16_t>(std::min(end - begin, cents))});
    }
    begin = end;
  }
  return outputs;
}

}  // namespace pledger::pool
