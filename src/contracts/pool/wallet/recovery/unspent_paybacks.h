// Which paybacks' cash was unspent at the end of the history that a recovery has lost.
//
// The ledger does not say which cash a request spent, so a wallet works that out from the order of
// its transactions. A replay cannot keep all of that order, and would come to another answer. The
// wallet would then repay a payback that a clerk had spent. So it saves its answer, and puts it
// back.
#pragma once

#include "contracts/pool/wallet/loans/payback_cash.h"
#include "wallet/recovery/lost_transfers.h"

namespace pledger::pool {

class UnspentPaybacks {
 public:
  explicit UnspentPaybacks(wallet::Store& store) : store_(store) {}

  // `end` is that of the wallet's head, and `epoch_start` the first position of its epoch. What an
  // earlier recovery saved stays, until it is put back.
  Result<> save(const PaybackCash& cash, ledger::Position epoch_start, ledger::Position end);
  // The wallet is about to spend paybacks by name or by amount. `was_at` is where that request had
  // committed, or UINT64_MAX.
  Result<> on_spending(ledger::Position was_at);
  // No request that waits may have spent any. Call it until all lost paybacks have come again.
  // `most` is all the cash that paybacks can be part of.
  Result<> put_back(PaybackCash& cash, const wallet::LostTransfers& transfers, Amount most,
                    ledger::Position head_end);

 private:
  struct Left {
    Place payback;
    PaybackCash::Unspent unspent;
  };
  struct Saved {
    ledger::Position end = 0;
    std::vector<Left> unspent{};
    bool has_spent_since = false;     // Then a payback has no more than both answers leave it.
    ledger::Position first_open = 0;  // The paybacks before this have been put back.
    // Where the replay began, if a second recovery has lost it. Its spending was counted then.
    ledger::Position replayed_from = UINT64_MAX;
  };

  Result<> load();

  wallet::Store& store_;
  bool is_loaded_ = false;
  std::optional<Saved> saved_;
};

}  // namespace pledger::pool
