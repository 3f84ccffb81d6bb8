#include "store/run_tree.h"

#include <algorithm>

namespace pledger::store {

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

}  // namespace pledger::store
