// Stores of release 0.4 and before have no postings and no loans. A bank may have millions, so they
// are worked out in slices while the wallet does its other work: first the postings, by playing the
// history through a second LineBook, and then the loans, from the postings in the order of their
// keys.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "contracts/pool/wallet/loans/loan_book.h"
#include "wallet/contract.h"

namespace pledger::pool {

class LoansUpgrade {
 public:
  static constexpr std::string_view kTable = "loans_upgrade.1";  // It has one row, with no key.

  LoansUpgrade(wallet::Host& host, LoanBook& loans);
  ~LoansUpgrade();

  Result<> load(const LineBook& lines);
  // The wallet is to read the whole ledger again, which makes everything afresh.
  void call_off();
  // A correction needs the postings before it. This makes the rest of them at once.
  void finish_postings();

  bool is_done() const { return !progress_.next_key; }
  // Whether the loan book has had all the postings before this new one. If not, it gets it later.
  bool has_reached(const Posting& posting) const {
    return is_done() || Postings::key(posting.account, posting.step) < *progress_.next_key;
  }
  // An earlier release read the transactions before this.
  ledger::Position first_new_position() const { return progress_.first_new_position; }

 private:
  struct Progress {
    ledger::Position first_new_position = 0;
    bool has_postings = true;
    std::optional<Bytes> next_key;
  };
  struct Replay;

  void go_on();
  void begin_replay();
  Result<> post_some();
  Result<> book_some();
  void save();

  wallet::Host& host_;
  LoanBook& loans_;
  Progress progress_;
  std::vector<OpeningLine> opening_lines_;
  std::unique_ptr<Replay> replay_;  // A restart begins it again, and writes the same rows.
  Lifetime lifetime_;
};

}  // namespace pledger::pool
