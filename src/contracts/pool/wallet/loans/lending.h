// The engine's one door to loans. It keeps the lines and the loan book in step, says which requests
// about loans may be entered, and which a wallet makes without a clerk.
#pragma once

#include "contracts/pool/wallet/loans/payback_cash.h"
#include "contracts/pool/wallet/loans/stated_principal.h"
#include "contracts/pool/wallet/upgrade/loans_upgrade.h"

namespace pledger::pool {

class Lending {
 public:
  Lending(wallet::Host& host, LineBook& lines) : host_(host), lines_(lines) {}

  // The lines must have been loaded.
  Result<> load();
  Result<> erase_saved();
  // As LineBook::apply.
  void apply(const LineBook::Occasion& occasion, std::span<wallet::HistoryLine> lines);
  // Call it after that, as PaybackCash::apply.
  void follow_cash(std::span<const wallet::HistoryLine> lines, Amount cash,
                   PaybackCash::IsLater is_later);
  PaybackCash& payback_cash() { return payback_cash_; }
  const PaybackCash& payback_cash() const { return payback_cash_; }
  void on_taken(const Serial& serial, std::span<const Decision> decisions);
  uint64_t next_serial(MemberId borrower) const;
  StatedPrincipal& stated_principal() { return stated_principal_; }
  const StatedPrincipal& stated_principal() const { return stated_principal_; }

  // Fails with `catching_up` while an older store's loans are being worked out.
  Result<const LoanBook*> loans() const;
  // Likewise while a correction of this line is.
  Result<const LoanBook*> loans_of(const Account& account) const;
  bool are_loans_behind() const { return !upgrade_.is_done() || loans_.is_mending(); }
  uint64_t now_ms() const;  // The ledger's.
  bool states_shares() const { return goes_by_value_dates(); }
  bool is_undecided(const Place& payment) const {
    return lines_.payments().open().contains(payment);
  }
  // Whether a recovery has lost a payment with this id and reference, which is yet to come back.
  bool awaits_payment(MemberId borrower, const Place& id, const std::string& plain_ref) const;
  // Adds a request to an exporter that is to commit, and is in no seal. It is no correction of
  // loans.
  void expect(const LedgerRequest& request, LoanBook::Draft& draft) const;
  // As LoanBook::complete, and from format 4 with its shares if they fit. The line's loans must be
  // at hand.
  LoanBook::Completion complete(const wallet::RequestRecord& payback,
                                const LoanBook::Draft& draft) const;

  // These two are in loan_rehearsal.cpp, and are for format 3.
  struct Next {
    LedgerRequest request;
    bool may_be_refused = false;  // Only a correction can be.
  };
  // Of the requests that are to commit in this order, the indexes of those that must be refused,
  // since they would move a payback to a loan that was not paid out on its day. The line's loans
  // must be at hand.
  std::set<size_t> misplacing(MemberId borrower, std::span<const Next> requests) const;
  // Names that payback, if this run of the wallet has refused the correction.
  std::string advice_on_correction(const std::string& ref) const;

  // What a clerk needs to know to enter a refused payback rightly, as a sentence or two. It goes by
  // the loans as they are now, of which paybacks that are `under_way` will take so much.
  std::string advice_on(const LedgerRequest& payback, Amount under_way) const;
  std::string advice_on_write_off(const LedgerRequest& write_off) const;  // Likewise.

  // These two are in loan_rules.cpp. The request has passed check_request, or has committed.
  // What passes `is_for_later` goes on passing, as it must for a file's rows to be entered.
  Result<> check(const wallet::SealView& head, const LedgerRequest& request,
                 bool is_for_later = false) const;
  std::optional<wallet::Undoing> undoing_of(const LedgerRequest& request) const;

  // Whether each payback from now on repays as much of what is drawn. That spares a clerk a request
  // for each instalment. It is off by default, since it needs no approval and its timing shows.
  // Turn it on unless a program repays. See journal/loans.md.
  bool repays_unasked() const { return repays_from_.has_value(); }
  void set_repays_unasked(bool does);
  // Adds a borrower's refunds, the draws that they need, and its repayments, or a bank's paybacks
  // of credits and their reversals, up to `most` in all. `free` covers them.
  void add_unasked(std::vector<wallet::Request>& requests, Balances free, size_t most) const;
  // Whether one of those must get that outcome.
  bool is_to_be_withdrawn(const wallet::Request& unasked) const;
  // Whether a refund may be waiting for the end of a freeze or a suspension.
  bool awaits_an_act() const;

 private:
  // A request of this bank's, as if it were posted next.
  Posting as_next_payback(const LedgerRequest& payback, uint64_t unix_time_ms) const;
  std::optional<Posting> as_next_payout(const LedgerRequest& acceptance) const;
  std::optional<Posting> as_next_posting(const LedgerRequest& request) const;
  void state_shares(const LedgerRequest& payback, const LoanBook::Draft& draft,
                    LoanBook::Completion& completion) const;
  bool goes_by_value_dates() const;
  UtcOffset offset_of(MemberId borrower) const;
  // What can be used of the line's credit with that value date, if that is a day in the past.
  std::optional<Amount> credit_back_on(std::optional<Date> day, MemberId borrower,
                                       const LoanBook::Draft& draft) const;
  void rely_on_the_date_if(const CreditLine& line);
  void add_credits(std::vector<wallet::Request>& requests, Amount& cash, size_t most) const;
  bool is_repaid_unasked(const Place& payback) const;
  bool lacks_its_reversal(const Place& payback, MemberId bank) const;
  bool may_draw() const;
  const Payment* payment_of(const LedgerRequest& acceptance) const;
  bool close_repayment(const LineBook::Reversal& reversal,
                       std::vector<wallet::Request>& requests) const;
  bool is_spoken_for(const Place& payback) const;
  void add_refund(const LineBook::Reversal& reversal, std::vector<wallet::Request>& requests,
                  Balances& free, PaybackCash::Shares& earmarked) const;
  std::string next_ref_of_redraw(Operation operation, const Place& payback) const;
  Result<std::optional<MemberId>> bank_of(const Place& payback) const;
  bool is_sealed_as_committed(Operation operation, const std::string& ref) const;

  wallet::Host& host_;
  LineBook& lines_;
  LoanBook loans_{host_.store()};
  PaybackCash payback_cash_{host_.store()};
  StatedPrincipal stated_principal_{host_.store()};
  LoansUpgrade upgrade_{host_, loans_};
  mutable CreditDays credit_days_{host_.store()};
  std::optional<ledger::Position> repays_from_;
  absl::btree_map<MemberId, uint64_t> last_serials_;
  mutable std::map<std::string, std::string> paybacks_in_the_way_;  // By a correction's reference.
};

}  // namespace pledger::pool
