// Which loans a line's write-offs are for. One that names no loan goes to the open loans in the
// order in which paybacks do. It then stays with them for as long as they are
// outstanding. One that names a loan stays with that, and falls as it is repaid.
#pragma once

#include <set>

#include "contracts/pool/wallet/loans/open_loans.h"

namespace pledger::pool {

class WriteOffs {
 public:
  static constexpr std::string_view kTable = "written_off_loans.1";      // By account and loan.
  static constexpr std::string_view kNamedTable = "named_write_offs.1";  // Likewise.

  explicit WriteOffs(wallet::Store& store) : store_(store) {}

  Result<> load();
  Amount of(const Account& account, const Place& loan) const;
  // The caller saves the loan.
  void set(Loan& loan, Amount amount, uint64_t now_ms);

  // These go by all the loans that a write-off has ever named, since a correction can bring it
  // back.
  void note_if_named(const Posting& posting);
  bool has_named_any(const Account& account) const { return named_.contains(account); }
  bool may_change_a_named_one(const Posting& booked) const;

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
  std::map<Account, std::set<Place>> named_;
};

}  // namespace pledger::pool
