// An acceptance that is on its way when its line is stopped or cut still commits, since the ledger
// knows no lines. The borrower has been told that the payment returns, so nobody is told to wire
// it, and the store that sent it cancels it.
//
// No other store does. Releases up to 0.5 told the clerk to wire, and a loan that was wired must
// never be cancelled.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "wallet/contract.h"

namespace pledger::pool {

class LateAcceptances {
 public:
  LateAcceptances(wallet::Host& host, const LineBook& lines) : host_(host), lines_(lines) {}

  Result<> load();
  // The wallet is ready, so no earlier release has read a later seal into this store.
  void on_ready();
  // Call it once the book has applied a transaction's lines. `is_own` says that this store sent it.
  // Returns whether a cancellation has fallen due.
  bool apply(const LineBook::Occasion& occasion, std::span<const wallet::HistoryLine> lines,
             bool is_own);

  bool will_cancel(const Place& payment) const { return to_cancel_.contains(payment); }
  // Adds the cancellations that `cash` covers, up to `most` requests in all.
  void add_cancellations(std::vector<wallet::Request>& requests, Amount cash, size_t most) const;

 private:
  wallet::Host& host_;
  const LineBook& lines_;
  std::optional<ledger::Position> untold_from_;
  std::set<Place> to_cancel_;  // It outlasts a new reading of the ledger, which cannot make it.
};

}  // namespace pledger::pool
