// How long requests gather for a transaction, however many cores there are.
#pragma once

#include <cstddef>

#include "wallet/link/quickest.h"

namespace pledger::wallet {

// A busy ledger does best with fewer, fuller transactions. A change of pace reaches it only a proof
// later, so the time is the longest that any of three signs asks for:
//
// - The ledger's rate, which every wallet reads in the seals. It acts before any queue forms.
// - The queue that this wallet's commits meet, for a ledger that takes less than it was built for.
// - Transactions that are unanswered, while neither of those can have shown yet. As in TCP's slow
//   start, a wallet that turns busy sends only a few until some have committed.
class Gathering {
 public:
  // `unanswered` counts from the start of a proof. `requests` is how many the last one carried.
  Duration time(Instant now, Duration proof_time, size_t unanswered, size_t requests) const;
  bool is_ledger_busy(Instant now) const;

  // The ledger took `records` in the `span` since its seal before.
  void on_seal(Instant now, size_t records, Duration span);
  // A transaction committed, `wait` after it was sent.
  void on_commit(Instant now, Duration wait);

 private:
  Duration for_rate(Instant now) const;
  Duration for_queue(Instant now) const;
  double prompt_commits(Instant now) const;

  double records_per_second_ = 0;
  Instant sealed_at_;

  Quickest quickest_;
  Duration for_queue_{};
  double prompt_commits_ = 0;
  Instant committed_at_;
};

}  // namespace pledger::wallet
