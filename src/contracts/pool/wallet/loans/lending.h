// The engine's one door to loans. It keeps the lines and the loan book in step, says which requests
// about loans may be entered, and which a borrower's wallet makes without a clerk.
#pragma once

#include <set>

#include "contracts/pool/wallet/loans/payback_cash.h"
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
  void follow_cash(std::span<const wallet::HistoryLine> lines, Amount cash) {
    payback_cash_.apply(lines, cash);
  }
  void on_taken(const Serial& serial);
  uint64_t next_serial(MemberId borrower) const;
  // These two are as in wallet::Contract.
  void on_entered(const wallet::RecordView& record);
  void on_settled(const wallet::RequestRecord& record);

  // Fails with `catching_up` while an older store's loans are being worked out.
  Result<const LoanBook*> loans() const;
  // Likewise while a correction of this line is.
  Result<const LoanBook*> loans_of(const Account& account) const;
  // The present by this machine's clock, since an idle ledger makes no seals.
  uint64_t now_ms() const;
  // What is not in the book yet, and would change how a wire is split.
  struct Changes {
    bool has_correction = false;
    std::set<LoanTurn> accepted;

    bool affect(const LoanBook::Split& split, std::optional<Place> named) const;
  };
  struct Draft {
    LoanBook::Draft loans;  // As the paybacks under way and a file's earlier rows will leave them.
    Changes under_way;
    Changes in_file;
  };
  using Drafts = std::map<MemberId, Draft>;  // By borrower.
  // Fails if the parts depend on such a change: with `catching_up` if it is under way.
  Result<Parts> split(MemberId borrower, Amount wired, const Details& details,
                      Drafts& drafts) const;
  // For a file's new row, which comes before the wires that are split afterwards.
  Result<> expect(const wallet::Request& row, Drafts& drafts) const;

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
  // Adds refunds, the draws that they need, and repayments, up to `most` in all. `free` covers
  // them.
  void add_unasked(std::vector<wallet::Request>& requests, Balances free, size_t most) const;
  // Whether one of those must get that outcome.
  bool is_to_be_withdrawn(const wallet::Request& unasked) const;
  // Whether a refund may be waiting for the end of a freeze or a suspension.
  bool awaits_an_act() const;

 private:
  bool may_draw() const;
  Posting as_next_payback(MemberId borrower, Amount amount, Bytes details) const;
  void allot(const wallet::Request& payback, LoanBook::Draft& draft) const;
  void note(const wallet::Request& request, Changes& changes) const;
  Draft& draft_of(MemberId borrower, Drafts& drafts) const;
  bool close_repayment(const LineBook::Reversal& reversal,
                       std::vector<wallet::Request>& requests) const;
  void add_refund(const LineBook::Reversal& reversal, std::vector<wallet::Request>& requests,
                  Balances& free) const;
  bool is_sealed_as_committed(Operation operation, const std::string& ref) const;

  wallet::Host& host_;
  LineBook& lines_;
  LoanBook loans_{host_.store()};
  PaybackCash payback_cash_{host_.store()};
  LoansUpgrade upgrade_{host_, loans_};
  std::optional<ledger::Position> repays_from_;
  absl::btree_map<MemberId, uint64_t> last_serials_;
  absl::btree_map<std::pair<MemberId, wallet::Ticket>, wallet::RecordView> under_way_;
};

}  // namespace pledger::pool
