// For which seals a wallet reads detail files. No I/O.
//
// A store may be empty or an old copy, and so lack transactions of the member's. Asking only when
// one turns up would show a relay where it is. So every start reads them all, up to a seal that
// depends only on when it was.
#pragma once

#include <limits>

#include "ledger/types.h"

namespace pledger::wallet {

class DetailNeed {
 public:
  enum class Stage : uint8_t {
    // Only with a shared feed, which is a benchmark's: thousands would fetch the same files.
    waiting,
    starting,  // Until nothing that was made before this start can still commit.
    always,    // Another copy of the wallet has been at work since a start.
  };

  explicit DetailNeed(Stage stage = Stage::waiting) : stage_(stage) {}
  bool is_for_good() const { return stage_ == Stage::always; }

  // The last seal whose file is read. Zero for none.
  ledger::SealNumber last() const {
    if (stage_ == Stage::starting) return start_ends_;
    return is_for_good() ? kNoEnd : 0;
  }

  // A validator has named its newest seal. Only the first since the start counts.
  void on_confirmed(ledger::SealNumber newest) {
    if (start_ends_ == kNoEnd) start_ends_ = newest + ledger::kWindowSeals + kValidatorsLag;
  }

  // This seal was read without details, and has a transaction of the member's made elsewhere.
  // Reading never stops again, since each new beginning would show another such seal.
  void on_other_copy(ledger::SealNumber seal) {
    stage_ = seal <= start_ends_ ? Stage::starting : Stage::always;
  }

 private:
  static constexpr ledger::SealNumber kNoEnd = std::numeric_limits<ledger::SealNumber>::max();
  // If it is more, the wallet may take its own past for another copy.
  static constexpr ledger::SealNumber kValidatorsLag = 8;

  Stage stage_;
  ledger::SealNumber start_ends_ = kNoEnd;
};

}  // namespace pledger::wallet
