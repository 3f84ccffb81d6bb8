// Which loans a line's write-offs are for. One that names no loan goes to the open loans in the
// order in which paybacks do. It then stays with them for as long as they are
// outstanding.
#pragma once

#include "contracts/pool/wallet/loans/open_loans.h"

namespace pledger::pool {

class WriteOffs {
 public:
  static constexpr std::string_view kTable = "written_off_loans.1";  // By account and loan.

  explicit WriteOffs(wallet::Store& store) : store_(store) {}

  Result<> load();
  Amount of(const Account& account, const Place& loan) const;
  // The caller saves the loan.
  void set(Loan& loan, Amount amount, uint64_t now_ms);

  // What some of the line's loans must have written off, so that all of them add up to what the
  // posting leaves.
  std::vector<std::pair<Place, Amount>> changes_for(const Posting& posting,
                                                    const OpenLoans& open) const;

 private:
  struct OfLine {
    Amount total;
    std::map<Place, Amount> loans;
  };

  void keep(const Account& account, const Place& loan, Amount amount);

  wallet::Store& store_;
  std::map<Account, OfLine> lines_;
};

}  // namespace pledger::pool
