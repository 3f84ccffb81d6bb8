// The loans that earlier requests are about to open, or to open again. A new payback is checked
// against these too, since it is booked after them.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "wallet/wallet.h"

namespace pledger::service {

// It reads the wallet's open requests at the first question, and not again.
class ComingLoans {
 public:
  explicit ComingLoans(const wallet::Wallet& wallet) : wallet_(wallet) {}

  // For a request that the wallet does not have yet, such as a row further up in a file.
  void add(const pool::LedgerRequest& request);

  Result<std::optional<pool::Place>> find(const pool::LoanBook& book, notes::MemberId borrower,
                                          const std::string& invoice);
  // Whether any may have been paid out by that day.
  bool has_one_out_on(notes::MemberId borrower, pool::Date day);

 private:
  struct Line {
    std::map<std::string, pool::Place> accepted;  // By invoice.
    std::optional<pool::Date> first_value_date;
    std::optional<ledger::Position> first_reversed;
  };

  const Line& line_of(notes::MemberId borrower);

  const wallet::Wallet& wallet_;
  bool has_read_wallet_ = false;
  std::map<notes::MemberId, Line> lines_;
};

}  // namespace pledger::service
