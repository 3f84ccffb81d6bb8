// Shanks's baby steps and giant steps, with a table that doubles until the amount is in reach, so
// that a small total in a large pool is quick.
#include "consortium/discrete_log.h"

#include "base/parallel.h"

namespace pledger::consortium {
namespace {

using crypto::Point;

constexpr int kIndexBits = 24;
constexpr uint64_t kIndexMask = (uint64_t{1} << kIndexBits) - 1;

Point times_generator(int64_t value) { return Point::generator_times(crypto::Scalar::of(value)); }

// The start of a point's encoding, with its low bits cleared.
uint64_t short_key_of(const Point& point) {
  uint64_t print = 0;
  std::memcpy(&print, point.encode().bytes.data(), sizeof print);
  return print & ~kIndexMask;
}

class Search {
 public:
  Search(const Point& target, size_t threads, std::stop_token stop)
      : target_(target), threads_(threads), stop_(std::move(stop)) {}

  bool is_over() const { return found_ >= 0 || stop_.stop_requested(); }
  int64_t found() const { return found_; }  // Negative for nothing.

  void grow_table(int64_t size) {
    const auto known = static_cast<int64_t>(table_.size());
    table_.resize(size);
    walk(Point(), 1, known, size, [&](int64_t i, uint64_t print) { table_[i] = print | i; });
    std::ranges::sort(table_);
  }

  // Covers [from, to), and a little beyond.
  void look(int64_t from, int64_t to) {
    const auto stride = static_cast<int64_t>(table_.size());
    walk(target_, -stride, from / stride, (to + stride - 1) / stride,
         [&](int64_t giant, uint64_t print) {
           for (auto entry = std::ranges::lower_bound(table_, print);
                entry != table_.end() && (*entry & ~kIndexMask) == print; ++entry) {
             const int64_t candidate = giant * stride + static_cast<int64_t>(*entry & kIndexMask);
             if (times_generator(candidate) == target_) found_ = candidate;
           }
         });
  }

 private:
  // Calls `visit(i, print)` for each i in [begin, end), until the search is over. `print` is the
  // fingerprint of origin + i·stride·G.
  template <class Visit>
  void walk(const Point& origin, int64_t stride, int64_t begin, int64_t end,
            const Visit& visit) const {
    constexpr int64_t kChunk = 2048;
    const Point step = times_generator(stride);
    for_each_index((end - begin + kChunk - 1) / kChunk, threads_, [&](size_t chunk) {
      if (is_over()) return;
      const int64_t first = begin + static_cast<int64_t>(chunk) * kChunk;
      Point point = origin + times_generator(first * stride);
      for (int64_t i = first; i < std::min(end, first + kChunk); ++i, point = point + step) {
        visit(i, short_key_of(point));
      }
    });
  }

  Point target_;
  size_t threads_;
  std::stop_token stop_;
  std::vector<uint64_t> table_;  // Sorted: the fingerprint of i·G, with i in the low bits.
  std::atomic<int64_t> found_ = -1;
};

}  // namespace

Result<notes::Amount> find_amount(const Point& point, notes::Amount most, size_t threads,
                                  const std::stop_token& stop) {
  most = std::min(most, kMaxFindable);
  Search search(point, threads, stop);
  for (int64_t size = 256, searched = 0; searched <= most.cents && !search.is_over(); size *= 2) {
    const int64_t reach = std::min(size * size, most.cents + 1);
    search.grow_table(size);
    search.look(std::exchange(searched, reach), reach);
  }
  if (search.found() >= 0) return notes::Amount{search.found()};
  if (stop.stop_requested()) return fail("busy", "the search for the total was stopped");
  return fail("total_too_large",
              "the total is more than " + to_string(most) + ", too large to find");
}

}  // namespace pledger::consortium
