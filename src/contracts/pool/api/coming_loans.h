// The loans that earlier requests are about to open, to open again or to cancel. A new request
// about loans is checked against these too, since it is booked after them.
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
  bool is_being_accepted(notes::MemberId borrower, const pool::Place& payment);
  bool is_being_cancelled(const pool::Place& loan) const;
  // Whether any may have been paid out by that day.
  bool has_one_out_on(notes::MemberId borrower, pool::Date day);
  // Reads the loans on which anything is owed until one was out on that day, and gives the earliest
  // value date among those read. It remembers that, so a file's rows do not each read them.
  Result<std::optional<pool::Date>> seek_booked_by(const pool::LoanBook& book,
                                                   notes::MemberId borrower, pool::Date day);

 private:
  struct Booked {
    std::optional<pool::Date> first_value_date;
    bool are_all_read = false;
  };
  struct Line {
    std::map<std::string, pool::Place> accepted;  // By invoice.
    std::set<pool::Place> payments;               // All of those.
    std::optional<pool::Date> first_value_date;
    std::optional<ledger::Position> first_reversed;
  };

  const Line& line_of(notes::MemberId borrower);

  const wallet::Wallet& wallet_;
  bool has_read_wallet_ = false;
  std::map<notes::MemberId, Line> lines_;
  std::map<notes::MemberId, Booked> booked_;
  std::set<pool::Place> cancelled_;
};

}  // namespace pledger::service
