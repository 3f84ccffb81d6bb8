// Notices a validator that calls transactions aborted which would have committed. Each new proof
// would go to the same quick validator for ever. A relay sees a wallet leave one, so aborts that
// the seals explain change nothing.
#pragma once

#include "ledger/transaction.h"
#include "wallet/link/client.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// Whether a seal that has reached the abort's position shows its cause. It never shows a spend,
// since a transaction of the member's that had won would have ended the attempt.
bool explains(const SealView& seal, ledger::Verdict abort, const ledger::Statement& statement);

class FalseAborts {
 public:
  void on_unexplained(Instant now);
  // Another copy of the wallet is at work, and its hints may clash with this one's.
  void on_rival() { count_ = 0; }
  Client::First first(Instant now) const;

 private:
  uint32_t count_ = 0;  // With no long pause between them.
  Instant counts_until_ = Instant::min();
};

}  // namespace pledger::wallet
