// For which seals a wallet reads detail files. No I/O.
//
// A store may be empty or an old copy, and so lack transactions of the member's. Asking only when
// one turns up would show a relay where it is. So every start reads them all, up to a seal that
// depends only on when it was.
#pragma once

#include <limits>
#include <optional>

#include "ledger/types.h"

namespace pledger::wallet {

class DetailNeed {
 public:
  static constexpr ledger::SealNumber kForGood = std::numeric_limits<ledger::SealNumber>::max();

  // Until nothing that was made before this start can still commit.
  DetailNeed() = default;
  explicit DetailNeed(ledger::SealNumber last) : last_(last) {}

  // The last seal whose file is read. Zero for none.
  ledger::SealNumber last() const { return last_.value_or(kForGood); }

  // A validator has named its newest seal. Only the first since the start counts.
  void on_confirmed(ledger::SealNumber newest) {
    if (!last_) last_ = newest + ledger::kWindowSeals + kValidatorsLag;
  }

  // A later seal has a transaction of the member's that another copy of the wallet made. Reading
  // never stops again, since each new beginning would show another such seal.
  void on_other_copy() { last_ = kForGood; }

 private:
  // If it is more, the wallet may take its own past for another copy.
  static constexpr ledger::SealNumber kValidatorsLag = 8;

  std::optional<ledger::SealNumber> last_;
};

}  // namespace pledger::wallet
