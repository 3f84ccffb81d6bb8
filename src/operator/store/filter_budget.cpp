#include "store/filter_budget.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>

namespace pledger::store {
namespace {

class Filters {
 public:
  Filters(std::span<const RunLabel> runs, std::span<size_t> lanes) : runs_(runs), lanes_(lanes) {
    for (size_t at = 0; at < runs.size(); ++at) bytes_ += filter_bytes(runs[at].entries, lanes[at]);
  }

  void thin_to(size_t budget_bytes) {
    std::priority_queue<std::pair<double, size_t>> best;
    const auto offer = [&](size_t at) {
      if (lanes_[at] > kFewestLanes) best.emplace(bytes_saved_for_a_read(at), at);
    };
    for (size_t at = 0; at < runs_.size(); ++at) offer(at);
    while (bytes_ > budget_bytes && !best.empty()) {
      const size_t at = best.top().second;
      best.pop();
      lower(at, lanes_[at] / 2);
      offer(at);
    }
  }

  // A range without filters must be merged with all the older entries in it. So filters go first
  // where that merge takes in the most entries for each hash.
  void drop_to(size_t budget_bytes) {
    std::map<HashRange, uint64_t> density;
    for (size_t at = 0; at < runs_.size(); ++at) {
      const RunLabel& run = runs_[at];
      if (lanes_[at] > 0) density[run.range] += uint64_t{run.entries} << (2 * run.range.depth);
    }
    while (bytes_ > budget_bytes) {
      const auto fullest =
          std::ranges::max_element(density, {}, [](auto& one) { return one.second; });
      for (size_t at = 0; at < runs_.size(); ++at) {
        if (runs_[at].range == fullest->first) lower(at, 0);
      }
      density.erase(fullest);
    }
  }

 private:
  // By halving that filter. Each level down is met by a quarter as many lookups.
  double bytes_saved_for_a_read(size_t at) const {
    const size_t half = lanes_[at] / 2;
    return filter_bytes(runs_[at].entries, half) * std::exp2(half + 2.0 * runs_[at].range.depth);
  }

  void lower(size_t at, size_t lanes) {
    bytes_ -= filter_bytes(runs_[at].entries, lanes_[at] - lanes);
    lanes_[at] = lanes;
  }

  std::span<const RunLabel> runs_;
  std::span<size_t> lanes_;
  size_t bytes_ = 0;
};

}  // namespace

void fit_filters(size_t budget_bytes, std::span<const RunLabel> runs, std::span<size_t> lanes) {
  Filters filters(runs, lanes);
  filters.thin_to(budget_bytes);
  filters.drop_to(budget_bytes);
}

}  // namespace pledger::store
