#include "store/run_tree.h"

#include <algorithm>
#include <future>
#include <map>

namespace pledger::store {

namespace {

RunTree::Runs find_most_crowded(const RunTree::Runs& runs) {
  std::map<HashRange, RunTree::Runs> ranges{{HashRange{}, {}}};
  for (const auto& run : runs) ranges[run->label().range].push_back(run);
  return std::ranges::max_element(ranges, {}, [](const auto& range) { return range.second.size(); })
      ->second;
}

}  // namespace

RunTree::RunTree(Runs oldest_first)
    : runs_(std::move(oldest_first)), most_crowded_(find_most_crowded(runs_)) {
  for (const auto& run : runs_) depth_ = std::max(depth_, run->label().range.depth);
  paths_.resize(size_t{1} << (2 * depth_));
  for (const auto& run : runs_) {
    const HashRange range = run->label().range;
    const size_t covered = paths_.size() >> (2 * range.depth);
    for (auto& path : std::span(paths_).subspan(range.prefix * covered, covered)) {
      path.push_back({run->filter(), range, run.get()});
    }
  }
}

// Most of a restart is reading filters into fresh memory, so large ones load side by side.
Result<RunTree> RunTree::load(FileSystem& disk, std::span<const RunLabel> labels) {
  constexpr size_t kLoadsAtOnce = 8;
  constexpr uint32_t kEntriesWorthAThread = 100'000;
  Runs runs;
  std::vector<std::future<Result<Run>>> loads;
  for (size_t at = 0; at < labels.size(); ++at) {
    while (loads.size() < std::min(at + kLoadsAtOnce, labels.size())) {
      const RunLabel& label = labels[loads.size()];
      const bool is_large = label.entries >= kEntriesWorthAThread;
      loads.push_back(std::async(is_large ? std::launch::async : std::launch::deferred, Run::load,
                                 std::ref(disk), label));
    }
    auto run = loads[at].get();
    PLEDGER_TRY(run);
    runs.push_back(std::make_shared<const Run>(std::move(*run)));
  }
  return RunTree(std::move(runs));
}

std::vector<RunLabel> RunTree::labels() const {
  std::vector<RunLabel> labels;
  labels.reserve(runs_.size());
  for (const auto& run : runs_) labels.push_back(run->label());
  return labels;
}

void RunTree::prefetch(uint64_t hash) const {
  for (const Probe& probe : path_of(hash)) __builtin_prefetch(&probe.block(hash));
}

Result<std::optional<ledger::Spend>> RunTree::find(FileSystem& disk,
                                                   const PackedEntry& wanted) const {
  const FilterBlock key = FilterBlock::of(wanted.hash);
  for (const Probe& probe : path_of(wanted.hash)) {
    if (!probe.block(wanted.hash).may_hold(key)) continue;
    auto found = probe.run->find(disk, wanted);
    if (!found || found->has_value()) return found;
  }
  return std::nullopt;
}

}  // namespace pledger::store
