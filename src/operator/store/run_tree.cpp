#include "store/run_tree.h"

#include <algorithm>
#include <future>

#include "store/filter_budget.h"

namespace pledger::store {
namespace {

RunTree::Runs oldest_of(const RunTree::Runs& runs) {
  return {runs.begin(), runs.begin() + std::min(runs.size(), RunTree::kRunsPerMerge)};
}

}  // namespace

RunTree::RunTree(Runs oldest_first, size_t filter_budget_bytes) : runs_(std::move(oldest_first)) {
  std::vector<size_t> lanes;
  lanes.reserve(runs_.size());
  for (const auto& run : runs_) lanes.push_back(run->lanes());
  fit_filters(filter_budget_bytes, labels(), lanes);
  RunsByRange filtered;
  for (size_t at = 0; at < runs_.size(); ++at) {
    auto& run = runs_[at];
    if (lanes[at] < run->lanes()) run = std::make_shared<const Run>(run->thinned_to(lanes[at]));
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
      for (const auto& run : runs) {
        path.push_back({run->filter().data(), filter_blocks_for(run->label().entries), run->lanes(),
                        range, run.get()});
      }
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
Result<RunTree> RunTree::load(FileSystem& disk, const std::vector<RunLabel>& labels,
                              size_t filter_budget_bytes) {
  constexpr size_t kLoadsAtOnce = 8;
  constexpr size_t kBytesWorthAThread = 300'000;
  std::vector<size_t> lanes;
  lanes.reserve(labels.size());
  for (const RunLabel& label : labels) lanes.push_back(label.filter_checksum ? kAllLanes : 0);
  fit_filters(filter_budget_bytes, labels, lanes);
  Runs runs;
  std::vector<std::future<Result<Run>>> loads;
  for (size_t at = 0; at < labels.size(); ++at) {
    while (loads.size() < std::min(at + kLoadsAtOnce, labels.size())) {
      const RunLabel& label = labels[loads.size()];
      const size_t kept = lanes[loads.size()];
      const bool is_large = filter_bytes(label.entries, kept) >= kBytesWorthAThread;
      loads.push_back(std::async(is_large ? std::launch::async : std::launch::deferred, Run::load,
                                 std::ref(disk), label, kept));
    }
    auto run = loads[at].get();
    PLEDGER_TRY(run);
    runs.push_back(std::make_shared<const Run>(std::move(*run)));
  }
  return RunTree(std::move(runs), filter_budget_bytes);
}

bool RunTree::has_whole_filters() const {
  return std::ranges::all_of(runs_, [](const auto& run) { return run->lanes() == kAllLanes; });
}

std::vector<RunLabel> RunTree::labels() const {
  std::vector<RunLabel> labels;
  labels.reserve(runs_.size());
  for (const auto& run : runs_) labels.push_back(run->label());
  return labels;
}

std::vector<const Run*> RunTree::unfiltered_over(uint64_t hash) const {
  std::vector<const Run*> over;
  for (uint8_t depth = 0; !unfiltered_.empty() && depth <= unfiltered_depth(); ++depth) {
    const auto found = unfiltered_.find(HashRange::holding(hash, depth));
    if (found == unfiltered_.end()) continue;
    for (const auto& run : found->second) over.push_back(run.get());
  }
  return over;
}

void RunTree::prefetch(uint64_t hash) const {
  for (const Probe& probe : path_of(hash)) __builtin_prefetch(probe.block(hash).data());
}

bool RunTree::would_read_for(uint64_t hash) const {
  const FilterBlock key = FilterBlock::of(hash);
  const auto passes = [&](const Probe& probe) { return may_hold(probe.block(hash), key); };
  return std::ranges::any_of(path_of(hash), passes) || !unfiltered_over(hash).empty();
}

void RunTree::read_ahead(FileSystem& disk, uint64_t hash) const {
  const FilterBlock key = FilterBlock::of(hash);
  for (const Probe& probe : path_of(hash)) {
    if (probe.lanes < kAllLanes && may_hold(probe.block(hash), key))
      probe.run->read_ahead(disk, hash);
  }
  for (const Run* run : unfiltered_over(hash)) run->read_ahead(disk, hash);
}

Result<std::optional<ledger::Spend>> RunTree::find(FileSystem& disk,
                                                   const PackedEntry& wanted) const {
  const FilterBlock key = FilterBlock::of(wanted.hash);
  for (const Probe& probe : path_of(wanted.hash)) {
    if (!may_hold(probe.block(wanted.hash), key)) continue;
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
