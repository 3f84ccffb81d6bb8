#include "store/run_tree.h"

#include <algorithm>
#include <future>

namespace pledger::store {

// Most of a restart is reading filters into fresh memory, so large ones load side by side.
Result<RunTree> RunTree::load(FileSystem& disk, std::span<const RunLabel> labels) {
  constexpr size_t kLoadsAtOnce = 8;
  constexpr uint32_t kEntriesWorthAThread = 100'000;
  RunTree tree;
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
    tree.insert(std::move(*run));
  }
  return tree;
}

void RunTree::insert(Run run) {
  const size_t index = run.label().range.index();
  if (index >= ranges_.size()) ranges_.resize(index + 1);
  ranges_[index].push_back(std::make_shared<const Run>(std::move(run)));
}

void RunTree::erase(const Run& run) {
  std::erase_if(ranges_[run.label().range.index()],
                [&](const auto& held) { return held.get() == &run; });
}

std::vector<RunLabel> RunTree::labels() const {
  std::vector<RunLabel> labels;
  for (const Runs& runs : ranges_) {
    for (const auto& run : runs) labels.push_back(run->label());
  }
  return labels;
}

const RunTree::Runs& RunTree::most_crowded() const {
  return *std::ranges::max_element(ranges_, {}, &Runs::size);
}

// Nearly every probe misses the cache. Listing them first lets many misses overlap.
std::vector<RunTree::Suspect> RunTree::suspects(std::span<const PackedEntry> wanted) const {
  constexpr size_t kPrefetchAhead = 32;
  std::vector<std::pair<const FilterBlock*, Suspect>> probes;
  probes.reserve(wanted.size() * 4 * kRunsPerMerge);
  for (uint8_t depth = 0; HashRange{depth}.index() < ranges_.size(); ++depth) {
    for (size_t at = 0; at < wanted.size(); ++at) {
      const size_t index = HashRange::holding(wanted[at].hash, depth).index();
      if (index >= ranges_.size()) continue;
      for (const auto& run : ranges_[index]) {
        probes.push_back({&run->filter_block(wanted[at].hash), {at, run.get()}});
      }
    }
  }
  std::vector<FilterBlock> keys(wanted.size());
  std::ranges::transform(wanted, keys.begin(), FilterBlock::of, &PackedEntry::hash);
  std::vector<Suspect> suspects;
  for (size_t at = 0; at < probes.size(); ++at) {
    if (at + kPrefetchAhead < probes.size()) __builtin_prefetch(probes[at + kPrefetchAhead].first);
    const auto& [block, suspect] = probes[at];
    if (block->may_hold(keys[suspect.at])) suspects.push_back(suspect);
  }
  return suspects;
}

}  // namespace pledger::store
