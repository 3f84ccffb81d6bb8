#pragma once

#include <deque>

#include "store/archive.h"
#include "store/coded/history_sizes.h"

namespace pledger::store {

// Decides where segments end, from the sizes of the seals that are not coded. The oldest are due
// once all of them together pass the budget for whole history, and enough seals follow them.
class SegmentCutter {
 public:
  SegmentCutter(const HistorySizes& sizes, ledger::SealNumber coded_through)
      : sizes_(sizes), coded_through_(coded_through), cuts_{{coded_through}} {}

  // The seal up to which it has added up sizes.
  ledger::SealNumber measured() const { return cuts_.back().last; }
  // Blocks, and takes some more seals, up to `head`. After kDamaged, the next seal is that one.
  Result<> measure(const Archive& archive, ledger::SealNumber head);
  // The last seal of the next segment.
  std::optional<ledger::SealNumber> due() const;
  // The ledger has recorded segments up to here, whoever cut them.
  void advance_to(ledger::SealNumber coded_through);

 private:
  struct Cut {
    ledger::SealNumber last = 0;
    uint64_t bytes = 0;
    size_t seals = 0;
  };

  HistorySizes sizes_;
  ledger::SealNumber coded_through_;
  std::deque<Cut> cuts_;  // The last is still open.
  uint64_t bytes_ = 0;
};

}  // namespace pledger::store
