// While a request waits for a light wallet's mail, an empty transaction goes in its place. A lender
// could otherwise flood a borrower, and see whose link falls silent.
#pragma once

#include <deque>
#include <optional>

#include "wallet/requests/record.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// Keeps the requests that were entered behind mail, and for which the link has shown nothing yet.
class StandIns {
 public:
  void on_entered(const RecordView& record, const Progress& progress);
  // Any transaction does for as many requests as it could have carried.
  void on_start();
  void on_mail_read() { unshown_.clear(); }

  // When one should start, if any is owed. A short wait gets none, since nobody who watches the
  // link knows when a request was entered, and each adds a transaction.
  std::optional<Instant> due_at(ledger::SealNumber head);

 private:
  std::deque<RecordView> unshown_;
  // The head at the last entry, and the first entry that found it there.
  std::optional<ledger::SealNumber> head_;
  Instant stuck_since_;
  // Whether the last entry was behind many rows. Those that come later do not delay it.
  bool is_wait_long_ = false;
};

}  // namespace pledger::wallet
