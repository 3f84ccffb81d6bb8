#include "order/quorum.h"

#include <algorithm>

namespace pledger::order {

void Tally::add(Standing standing) {
  ++all;
  trusted += standing == Standing::trusted;
  blank += standing == Standing::blank;
}

bool Quorum::is_met_by(const Tally& tally) const {
  if (tally.trusted >= majority()) return true;
  const size_t doubtful = std::max(max_old_disks, tally.blank);
  return tally.all >= majority() && tally.all > voters - majority() + doubtful;
}

uint64_t Quorum::highest_supported(std::span<Support> supports) const {
  std::ranges::sort(supports, std::greater{}, &Support::to);
  // Support has a lower end too, so a lower value may fail where a higher one passes.
  for (size_t rank = majority() - 1; rank < supports.size(); ++rank) {
    const uint64_t value = supports[rank].to;
    Tally tally;
    for (const Support& support : supports) {
      if (support.from <= value && value <= support.to) tally.add(support.standing);
    }
    if (is_met_by(tally)) return value;
  }
  return 0;
}

}  // namespace pledger::order
