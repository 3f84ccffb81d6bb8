#include "store/run_tree.h"

#include <algorithm>
#include <future>

namespace pledger::store {
namespace {

// A range without filters must be merged with all the older entries in it. So filters go first
// where that merge takes in the most entries for each hash.
void drop_filters_over(size_t budget_bytes, std::vector<RunLabel>& labels) {
  std::map<HashRange, uint64_t> density;
  size_t bytes = 0;
  for (const RunLabel& label : labels) {
    if (!label.filter_checksum) continue;
    bytes += filter_bytes(label);
    density[label.range] += uint64_t{label.entries} << (2 * label.range.depth);
  }
  while (bytes > budget_bytes) {
    const auto fullest =
        std::ranges::max_element(density, {}, [](auto& one) { return one.second; });
    for (RunLabel& label : labels) {
      if (label.range != fullest->first) continue;
      bytes -= filter_bytes(label);
      label.filter_checksum.reset();
    }
    density.erase(fullest);
  }
}

RunTree::Runs oldest_of(const RunTree::Runs& runs) {
  return {runs.begin(), runs.begin() + std::min(runs.size(), RunTree::kRunsPerMerge)};
}

}  // namespace

RunTree::RunTree(Runs oldest_first, size_t filter_budget_bytes) : runs_(std::move(oldest_first)) {
  std::vector<RunLabel> kept = labels();
  drop_filters_over(filter_budget_bytes, kept);
  RunsByRange filtered;
  for (size_t at = 0; at < runs_.size(); ++at) {
    auto& run = runs_[at];
    if (run->has_filter() && !kept[at].filter_checksum) {
      run = std::make_shared<const Run>(run->without_filter());
    }
    (run->has_filter() ? filtered : unfiltered_)[run->label().range].push_back(run);
  }
  lay_paths(filtered);
  next_merge_ = choose_merge(filtered);
}

void RunTree::lay_paths(const RunsByRange& filtered) {
  if (!filtered.empty()) depth_ = filtered.rbegin()->first.depth;
  paths_.resize(size_t{1} << (2 * depth_));
  for (const auto& [range, runs] : filtered) {
    const size_t covered = paths_.size() >> (2 * range.depth);
    for (auto& path : std::span(paths_).subspan(range.prefix * covered, covered)) {
      for (const auto& run : runs) path.push_back({run->filter(), range, run.get()});
    }
    crowding_ = std::max(crowding_, runs.size());
  }
}

// Runs without filters move down, a level at a time, to the older ones in their range. The deepest
// go first, so that the small files on the way are soon gone, and among those the most crowded.
RunTree::Merge RunTree::choose_merge(const RunsByRange& filtered) const {
  for (const auto& [range, runs] : filtered) {
    if (runs.size() == crowding_ && crowding_ >= kRunsPerMerge) return {oldest_of(runs)};
  }
  Merge best;
  std::pair<uint8_t, size_t> best_rank;
  for (const auto& [range, runs] : unfiltered_) {
    const std::pair rank(range.depth, runs.size());
    if (rank <= best_rank) continue;
    const bool splits = has_unfiltered_below(range);
    if (!splits && runs.size() == 1) continue;
    best = {oldest_of(runs), splits};
    best_rank = rank;
  }
  return best;
}

bool RunTree::has_unfiltered_below(HashRange range) const {
  for (uint8_t depth = range.depth + 1; depth <= unfiltered_depth(); ++depth) {
    const auto next = unfiltered_.lower_bound(HashRange::holding(range.first(), depth));
    if (next != unfiltered_.end() && range.holds(next->first.first())) return true;
  }
  return false;
}

// Most of a restart is reading filters into fresh memory, so large ones load side by side.
Result<RunTree> RunTree::load(FileSystem& disk, std::vector<RunLabel> labels,
                              size_t filter_budget_bytes) {
  constexpr size_t kLoadsAtOnce = 8;
  constexpr size_t kBytesWorthAThread = 300'000;
  drop_filters_over(filter_budget_bytes, labels);
  Runs runs;
  std::vector<std::future<Result<Run>>> loads;
  for (size_t at = 0; at < labels.size(); ++at) {
    while (loads.size() < std::min(at + kLoadsAtOnce, labels.size())) {
      const RunLabel& label = labels[loads.size()];
      const bool is_large = filter_bytes(label) >= kBytesWorthAThread;
      loads.push_back(std::async(is_large ? std::launch::async : std::launch::deferred, Run::load,
                                 std::ref(disk), label));
    }
    auto run = loads[at].get();
    PLEDGER_TRY(run);
    runs.push_back(std::make_shared<const Run>(std::move(*run)));
  }
  return RunTree(std::move(runs), filter_budget_bytes);
}

std::vector<RunLabel> RunTree::labels() const {
  std::vector<RunLabel> labels;
  labels.reserve(runs_.size());
  for (const auto& run : runs_) labels.push_back(run->label());
  return labels;
}

std::vector<const Run*> RunTree::unfiltered_over(uint64_t hash) const {
  std::vector<const Run*> over;
  for (uint8_t depth = 0; !is_all_filtered() && depth <= unfiltered_depth(); ++depth) {
    const auto found = unfiltered_.find(HashRange::holding(hash, depth));
    if (found == unfiltered_.end()) continue;
    for (const auto& run : found->second) over.push_back(run.get());
  }
  return over;
}

void RunTree::prefetch(uint64_t hash) const {
  for (const Probe& probe : path_of(hash)) __builtin_prefetch(&probe.block(hash));
}

void RunTree::read_ahead(FileSystem& disk, uint64_t hash) const {
  for (const Run* run : unfiltered_over(hash)) run->read_ahead(disk, hash);
}

Result<std::optional<ledger::Spend>> RunTree::find(FileSystem& disk,
                                                   const PackedEntry& wanted) const {
  const FilterBlock key = FilterBlock::of(wanted.hash);
  for (const Probe& probe : path_of(wanted.hash)) {
    if (!probe.block(wanted.hash).may_hold(key)) continue;
    auto found = probe.run->find(disk, wanted);
    if (!found || found->has_value()) return found;
  }
  for (const Run* run : unfiltered_over(wanted.hash)) {
    auto found = run->find(disk, wanted);
    if (!found || found->has_value()) return found;
  }
  return std::nullopt;
}

}  // namespace pledger::store
