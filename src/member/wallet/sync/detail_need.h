// For which seals a wallet reads detail files. No I/O.
//
// It needs one only for a transaction of its member's that it has not made since it started. Asking
// when one turns up would show a relay where it is. So it reads them all, up to a seal that depends
// only on when the wallet stopped or started.
#pragma once

#include <algorithm>
#include <limits>

#include "ledger/types.h"

namespace pledger::wallet {

class DetailNeed {
 public:
  static constexpr ledger::SealNumber kForGood = std::numeric_limits<ledger::SealNumber>::max();
  // The end is a seal that is not known yet.
  static constexpr ledger::SealNumber kOpen = kForGood - 1;

  DetailNeed() = default;  // For none.
  // At a start, with what `for_others` was when the store was last used. It is kOpen for a new one.
  explicit DetailNeed(ledger::SealNumber for_others)
      : for_others_(for_others), for_own_past_(kOpen) {}

  // The last seal whose file is read. Zero for none.
  ledger::SealNumber last() const {
    const ledger::SealNumber last = std::max(for_others_, for_own_past_);
    return last == kOpen || reads_all_ ? kForGood : last;
  }
  // The last seal that may hold what was made with another store, such as one that was lost.
  ledger::SealNumber for_others() const { return for_others_; }
  bool covers_others(ledger::SealNumber seal) const { return reads_all_ || seal <= for_others_; }

  // The waypoint after the saved one. The wallet had not reached it, so it had named no later root.
  void on_next_waypoint(ledger::SealNumber seal) {
    if (for_own_past_ == kOpen) for_own_past_ = seal + ledger::kWindowSeals;
  }

  // The newest seal that a validator named at the start. A lost store has named no later root.
  void on_confirmed(ledger::SealNumber newest) {
    if (for_others_ == kOpen) for_others_ = newest + ledger::kWindowSeals + kValidatorsLag;
  }

  // The member's earlier keys may have made transactions up to this seal.
  void on_new_key(ledger::SealNumber seal) { for_others_ = std::max(for_others_, seal); }
  // The store was an old copy. `newest` is as for `on_confirmed`, and `scanned` is the seal at
  // which the wallet found its start, since a validator may have named too early a one.
  void on_old_store(ledger::SealNumber newest, ledger::SealNumber scanned) {
    for_others_ = std::max(newest + ledger::kWindowSeals + kValidatorsLag, scanned);
  }
  // A second copy of the wallet is at work. Reading never stops again, since each new beginning
  // would show about when that copy sent a transaction.
  void on_other_copy() { for_others_ = kForGood; }
  // Unlike the others, this is not saved.
  void read_all() { reads_all_ = true; }

 private:
  // If it is more, the wallet may take its own past for another copy.
  static constexpr ledger::SealNumber kValidatorsLag = 8;

  ledger::SealNumber for_others_ = 0;
  ledger::SealNumber for_own_past_ = 0;
  bool reads_all_ = false;
};

}  // namespace pledger::wallet
