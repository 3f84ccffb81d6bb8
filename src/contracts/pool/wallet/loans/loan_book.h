// A member's loans, as lender and as borrower. They follow from the postings of each line, so both
// sides have the same, and the seed restores them.
#pragma once

#include "contracts/pool/wallet/loans/open_loans.h"

namespace pledger::pool {

class LoanBook {
 public:
  static constexpr std::string_view kTable = "loans.1";  // By account, and then the newest first.
  static Bytes key(const Account& account, const Place& id);

  // A label and then a loan's key, with that key as the value. A loan has the label of its
  // reference, and keeps those of repaid and cancelled ones once it has been so. The index thus
  // serves any past time too.
  static constexpr std::string_view kIndexTable = "loan_index.1";
  static Bytes label_of(LoanStatus status) { return encode(status); }
  static Bytes label_of(const std::string& ref) { return encode(LoanStatus::open, ref); }
  static wallet::KeyRange labelled(const Bytes& label, wallet::KeyRange keys);

  struct Change {
    Loan before;
    Loan after;
  };
  using Draft = std::map<Place, Change>;  // Changes that are not saved.

  explicit LoanBook(wallet::Store& store) : store_(store), postings_(store), open_(store) {}

  Result<> load() { return open_.load(); }
  Result<> erase_saved();
  // Takes each account's postings in their order, once they have been put in the store.
  void apply(Posting posting);

  const OpenLoans& open() const { return open_; }
  Result<std::optional<Loan>> find(const Account& account, const Place& id) const;
  // The loan with this reference on which anything is still owed.
  Result<std::optional<Loan>> find_unsettled(const Account& account, const std::string& ref) const;
  void allot(const Posting& payback, uint64_t now_ms, Draft& draft) const;
  // What a wire would pay after the draft's paybacks. It settles one loan before the next. Its
  // posting has the whole sum as its amount.
  Parts split(const Posting& wire, const Draft& draft) const;

 private:
  void book(Posting posting, Amount paid_out_before, uint64_t now_ms);
  void pay_out(const Posting& payout, Amount paid_out_before, uint64_t now_ms);
  void extend(const Posting& extension);
  void mend(const Posting& correction);
  // Visits the loans that a payback may pay, for as long as `visit` returns true.
  void in_turn(const Posting& payback, bool pays_charges, const Draft& draft,
               absl::FunctionRef<bool(Loan, const LoanStanding&)> visit) const;
  std::optional<Loan> stored(const Account& account, const Place& id) const;
  void unlist(const Loan& loan);
  void save(const Loan& loan, bool is_listed = true);
  void label(const Loan& loan, const Bytes& label);

  wallet::Store& store_;
  Postings postings_;
  OpenLoans open_;
};

}  // namespace pledger::pool
