// For which seals a wallet reads detail files. No I/O.
//
// A relay sees where the reading begins, and so learns that the member has a transaction in that
// seal. It therefore begins at most twice in a store's life, and where it ends depends only on when
// the wallet started.
#pragma once

#include <limits>

#include "ledger/types.h"

namespace pledger::wallet {

class DetailNeed {
 public:
  enum class Stage : uint8_t {
    none,
    restoring,  // Until nothing that a lost store made can still commit.
    restored,
    always,  // Another copy of the wallet is at work.
  };

  explicit DetailNeed(Stage stage = Stage::none) : stage_(stage) {}
  Stage stage() const { return stage_; }

  // The last seal whose file is read. Zero for none.
  ledger::SealNumber last() const {
    if (stage_ == Stage::restoring) return restore_ends_;
    return stage_ == Stage::always ? kNoEnd : 0;
  }

  // A validator has named its newest seal. Only the first since the start counts.
  void on_confirmed(ledger::SealNumber newest) {
    if (restore_ends_ == kNoEnd) restore_ends_ = newest + ledger::kWindowSeals + kValidatorsLag;
  }

  // This seal has a transaction under the member's key that this wallet did not make.
  void on_other_copy(ledger::SealNumber seal) {
    stage_ = stage_ == Stage::none && seal <= restore_ends_ ? Stage::restoring : Stage::always;
  }

  // Returns whether the stage has changed.
  bool on_read(ledger::SealNumber seal) {
    if (stage_ != Stage::restoring || seal < restore_ends_) return false;
    stage_ = Stage::restored;
    return true;
  }

 private:
  static constexpr ledger::SealNumber kNoEnd = std::numeric_limits<ledger::SealNumber>::max();
  // If it is more, the wallet may take its own past for another copy, which costs only bytes.
  static constexpr ledger::SealNumber kValidatorsLag = 8;

  Stage stage_;
  ledger::SealNumber restore_ends_ = kNoEnd;
};

constexpr DetailNeed::Stage last_value(DetailNeed::Stage) { return DetailNeed::Stage::always; }

}  // namespace pledger::wallet
