// Shanks's baby steps and giant steps, with a table that doubles until the amount is in reach, so
// that a small total in a large pool is quick.
#include "consortium/discrete_log.h"

#include "consortium/parallel.h"

namespace pledger::consortium {
namespace {

using crypto::Point;

constexpr int kIndexBits = 24;
constexpr uint64_t kIndexMask = (uint64_t{1} << kIndexBits) - 1;

Point times_generator(int64_t value) { return Point::generator_times(crypto::Scalar::of(value)); }

// 40 bits of the encoding, above room for an index. Its lowest bit is always zero, and is left out.
uint64_t fingerprint(const Point& point) {
  uint64_t bits = 0;
  std::memcpy(&bits, point.encode().bytes.data(), sizeof bits);
  return bits & ~kIndexMask;
}

// Calls `visit(i, origin + i·stride·G)` for each i in [begin, end), until `stop()`.
void walk(const Point& origin, int64_t stride, int64_t begin, int64_t end, size_t threads,
          const auto& stop, const auto& visit) {
  constexpr int64_t kChunk = 2048;
  const Point step = times_generator(stride);
  for_each_index((end - begin + kChunk - 1) / kChunk, threads, [&](size_t chunk) {
    if (stop()) return;
    const int64_t first = begin + static_cast<int64_t>(chunk) * kChunk;
    Point point = origin + times_generator(first * stride);
    for (int64_t i = first; i < std::min(end, first + kChunk); ++i, point = point + step)
      visit(i, point);
  });
}

// Sorted entries: the fingerprint of i·G, with i in the low bits.
void grow(std::vector<uint64_t>& table, int64_t size, size_t threads) {
  const auto known = static_cast<int64_t>(table.size());
  table.resize(size);
  walk(
      Point(), 1, known, size, threads, [] { return false; },
      [&](int64_t i, const Point& point) { table[i] = fingerprint(point) | i; });
  std::sort(table.begin() + known, table.end());
  std::inplace_merge(table.begin(), table.begin() + known, table.end());
}

// Looks in [from, to), and a little beyond.
std::optional<int64_t> search(const Point& target, const std::vector<uint64_t>& table, int64_t from,
                              int64_t to, size_t threads) {
  const auto stride = static_cast<int64_t>(table.size());
  std::atomic<int64_t> found = -1;
  walk(
      target, -stride, from / stride, (to + stride - 1) / stride, threads,
      [&] { return found >= 0; },
      [&](int64_t giant, const Point& point) {
        const uint64_t print = fingerprint(point);
        for (auto entry = std::ranges::lower_bound(table, print);
             entry != table.end() && (*entry & ~kIndexMask) == print; ++entry) {
          const int64_t candidate = giant * stride + static_cast<int64_t>(*entry & kIndexMask);
          if (times_generator(candidate) == target) found = candidate;
        }
      });
  return found >= 0 ? std::optional(found.load()) : std::nullopt;
}

}  // namespace

Result<notes::Amount> find_amount(const Point& point, notes::Amount most, size_t threads) {
  most = std::min(most, kMaxFindable);
  std::vector<uint64_t> table;
  for (int64_t size = 256, searched = 0; searched <= most.cents; size *= 2) {
    grow(table, size, threads);
    const int64_t reach = std::min(size * size, most.cents + 1);
    if (const auto cents = search(point, table, searched, reach, threads))
      return notes::Amount{*cents};
    searched = reach;
  }
  return fail("total_too_large",
              "the total is more than " + to_string(most) + ", too large to find");
}

}  // namespace pledger::consortium
