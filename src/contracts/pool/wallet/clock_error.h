// How far this machine's clock is ahead of the ledger's, so that copies can compare times of entry.
//
// A seal is read after it was made, which bounds the error from above. A record that a confirmation
// lacked was sealed after that was asked for, which bounds it from below. The clock counts as right
// until a bound proves it wrong, since a late feed alone looks just like a fast clock.
#pragma once

#include "ledger/seal.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class ClockError {
 public:
  explicit ClockError(wallet::Store& store) : store_(store) {}
  // A wallet that starts reads old seals first, so it needs the error from its last run.
  Result<> load();

  // The wallet has read all that had committed at this time by its clock.
  void on_confirmed(uint64_t asked_ms) { asked_ms_ = std::max(asked_ms_, asked_ms); }
  void on_seal(uint64_t sealed_ms, ledger::Position end, uint64_t read_ms);

  uint64_t by_ledger(uint64_t own_ms) const { return own_ms - error_ms_; }
  uint64_t by_own_clock(uint64_t ledger_ms) const { return ledger_ms + error_ms_; }

 private:
  wallet::Store& store_;
  int64_t error_ms_ = 0;
  int64_t at_least_ms_ = INT64_MIN;
  int64_t at_most_ms_ = INT64_MAX;
  uint64_t asked_ms_ = 0;
  std::optional<ledger::Position> end_;
};

}  // namespace pledger::pool
