// A member's loans, as lender and as borrower. They follow from the postings of each line, so both
// sides have the same, and the seed restores them.
#pragma once

#include <set>

#include "contracts/pool/wallet/loans/closings.h"
#include "contracts/pool/wallet/loans/credit_days.h"
#include "contracts/pool/wallet/loans/due_credits.h"
#include "contracts/pool/wallet/loans/filed_instalments.h"
#include "contracts/pool/wallet/loans/open_loans.h"
#include "contracts/pool/wallet/loans/write_offs.h"

namespace pledger::pool {

// A correction under way. Were it nested in LoanBook, Clang could not emplace it in an optional.
struct Mending {
  Place correction;  // Its step.
  uint64_t now_ms = 0;
  Amount amount;
  Amount paid_out;              // Before the backlog's next posting, but for the mistakes.
  std::vector<Place> mistakes;  // Its own first, and then those of the corrections that it passed.
  bool is_turning_back = true;
  uint64_t overtaken_by = 0;  // As in Details: it turns back so much further.
  bool goes_by_value_dates = false;

  bool passes_over(const Posting& posting) const;
};
inline bool read_custom(Decoder& in, Mending& row) { return read_as_far_as_stored(in, row); }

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

  static constexpr std::string_view kUpgradedTable = "loans_upgraded.1";  // One row, with no key.

  struct Change {
    Loan before;
    Loan after;
    bool operator==(const Change&) const = default;
  };
  // Changes to one line that are not saved.
  struct Draft {
    std::map<Place, Change> changes;
    std::set<LoanTurn> new_loans;
    std::set<Place> passed_over{};  // Paybacks go as if these loans were not there.
    std::set<Place> settled{};      // Some of the changed loans on which nothing is unpaid.
    // A correction of format 4 keeps the paybacks of any format from loans that were not yet out.
    bool goes_by_value_dates = false;
    CreditMoves credit_moves{};
  };

  // A slice of a correction does as much as reading `effort_at_once` postings.
  explicit LoanBook(wallet::Store& store, size_t effort_at_once = 8 * Slicer::kRows)
      : store_(store),
        postings_(store),
        open_(store),
        credits_(store),
        write_offs_(store),
        effort_at_once_(effort_at_once) {}

  Result<> load();
  // Call it after `load`. It reads the whole of a book that release 0.5 wrote, once.
  Result<> upgrade(bool has_loans);
  // Likewise. It works out, once, which loans the write-offs in a book of release 0.6 are for.
  Result<> upgrade_write_offs(Loop& loop, bool has_loans);
  Result<> erase_saved();
  // Takes each account's postings in their order, once they have been put in the store. It returns
  // what LineBook::OnPosted does.
  std::optional<CreditLine> apply(Posting posting);
  // A long correction goes on in slices, and its line's later postings wait for it. Until they are
  // done, only what was booked before the correction may be read of that line.
  bool is_mending() const { return !backlogs_.empty(); }
  bool is_mending(const Account& account) const { return backlogs_.contains(account); }

  const OpenLoans& open() const { return open_; }
  const DueCredits& due_credits() const { return credits_; }
  const Closings& closings() const { return closings_; }
  // These leave out any instalments that are filed.
  Result<std::optional<Loan>> find(const Account& account, const Place& id) const;
  Result<std::vector<Loan>> find_all(const Account& account, const std::string& ref) const;
  // The loan with this reference on which anything is still owed.
  Result<std::optional<Loan>> find_unsettled(const Account& account, const std::string& ref) const;
  // The first of those that owe only interest or a fee, on one line or on all of one side.
  Result<std::vector<LoanTurn>> owing_only_charges(const wallet::KeyRange& accounts,
                                                   size_t most) const;
  // Whether paybacks have left nothing to pay on it. A cancelled loan is not settled.
  bool is_settled(const Account& account, const Place& id, const Draft& draft) const;
  // Adds a payout or a payback that is on its way.
  void expect(const Posting& posting, Draft& draft) const;

  // Why a payback cannot be booked.
  enum class Misfit : uint8_t {
    too_much,
    before_its_credit,   // It uses the line's credit on a day when that had not come.
    dated_ahead,         // Of today, in the calendar of a loan that it would pay.
    needs_several_names  // To get past a loan of format 3 that is not paid out yet.
  };
  struct Completion {
    std::optional<Misfit> misfit;  // With one, it has no principal and no details.
    Amount principal{};
    Details details{};
  };
  // How a payback is to be booked after the draft. A wire's posting has the time of its entry, and
  // it settles one loan before the next. One that `has_committed_before` a recovery goes to
  // whichever loans the books give it.
  Completion complete(Posting payback, uint64_t now_ms, const Draft& draft,
                      bool has_committed_before = false) const;
  // What a completed payback pays on each loan after the draft. None unless its loans take all of
  // it without a second look.
  std::vector<Share> shares_to_state(const Posting& payback, const Draft& draft) const;
  // The largest sum that a payback like this one could have at the time of its posting.
  Amount most_for(Posting payback) const;

  // A posting of format 3 that is on its way. It needs no step and no time.
  struct Coming {
    Posting posting;
    bool may_be_refused = false;
  };
  struct Misplacement {
    size_t index = 0;
    std::string payback;  // The reference of the last that it misplaces.
  };
  // Books them on a scratch copy of their line, in one task. It returns the first that may be
  // refused and that moves a payback to a loan which was not paid out on the payback's day.
  std::optional<Misplacement> rehearse(Loop& loop, std::vector<Coming> coming, Amount paid_out,
                                       uint64_t now_ms) const;

 private:
  static constexpr std::string_view kBacklogsTable = "loan_backlogs.1";  // By account.
  // One row, with no key. It goes with the loans, so a book that a recovery takes back to before
  // the upgrade is upgraded again.
  static constexpr std::string_view kWriteOffsSpreadTable = "write_offs_spread.1";

  // Where in its line's history a change belongs, and when it is made.
  struct Booking {
    Place step;
    uint64_t now_ms = 0;
  };
  // The postings of a line that have yet to be booked.
  struct Backlog {
    Account account;
    Place next;
    Place end;
    std::optional<Mending> mending{};
  };

  // These, and `apply`, are in loan_mending.cpp.
  Result<> load_backlogs();
  void take_up(Posting posting);
  Result<> finish_backlog(const Account& account);
  void put_off(const Backlog& backlog);
  Result<bool> work_on(Backlog& backlog);  // It says whether all is done.
  void turn_back(Backlog& backlog, const Posting& posting);
  void go_forward(Backlog& backlog, Posting posting);

  void pay_out(const Posting& payout);
  // All that a correction may have to do again.
  void book(Posting& posting, Amount paid_out_before, const Mending* mending = nullptr);
  void reprice(Posting& posting, uint64_t now_ms);
  // Books the shares that a payback states, unless it states none or they do not fit its loans.
  bool add_shares(const Posting& payback, uint64_t now_ms, Draft& draft) const;
  void pay(const Loan& loan, Instalment instalment, Cause cause, Draft& draft) const;

  // These, and `in_turn`, are in waterfall.cpp.
  void allot(const Posting& payback, uint64_t now_ms, Draft& draft) const;
  void waive_again(const Posting& waiver, uint64_t now_ms, Draft& draft) const;
  using Allotment = std::vector<std::pair<Loan, Instalment>>;
  Allotment allot_once(const Posting& payback, Passing passing, bool is_left_over, Parts& left,
                       uint64_t now_ms, const Draft& draft) const;
  // Whether it is just what settles its loan at this step.
  bool has_its_credit(const Posting& payback, const Draft& draft) const;
  // Visits the loans that a payback may pay, for as long as `visit` returns true.
  void in_turn(const Posting& payback, bool pays_charges, const Draft& draft,
               absl::FunctionRef<bool(Loan, const LoanStanding&)> visit) const;
  // These, `complete` and `most_for` are in loan_completing.cpp.
  struct Shares;
  Shares shares_of(const Posting& payback, uint64_t now_ms, const Draft& draft,
                   bool has_committed_before = false) const;
  std::optional<Details> shortest_form(Posting payback, Passing least, const Shares& shares,
                                       const Draft& draft) const;
  // This and `rehearse` are in loan_rehearsal.cpp.
  void note_if_misplaced(const Posting& payback, uint64_t now_ms, const Draft& draft);
  // These, and the two upgrades, are in upgrade/loan_book_upgrade.cpp.
  Result<> copy_write_offs(Loop& loop, const Account& account);
  Result<> book_again(const Account& account, ledger::Position first);

  std::optional<Loan> stored(const Account& account, const Place& id) const;
  std::optional<Loan> drafted(const Account& account, const Place& id, const Draft& draft) const;
  // Makes the write-offs of the line's loans add up to what the posting leaves written off.
  void spread_write_offs(Posting& posting);
  void follow_named_write_offs(Posting& posting);
  // The loan is listed as it stood at `at`, and will be as it stands at `next`.
  void revise(const Account& account, const Place& id, const Booking& at, const Place& next,
              absl::FunctionRef<void(Loan&)> edit);
  static bool owes_only_charges(const LoanStanding& standing) {
    return standing.outstanding == Amount{} && standing.unpaid() != Charge{};
  }
  static Bytes charged_key(const Account& account, const LoanTurn& turn);
  void unlist(const Loan& loan, const Booking& at);
  void save(Loan loan, const Booking& at);
  void list_credit(const Loan& loan, const LoanStanding& last);
  void label(const Loan& loan, const Bytes& label);

  wallet::Store& store_;
  Postings postings_;
  OpenLoans open_;
  DueCredits credits_;
  WriteOffs write_offs_;
  Closings closings_;
  size_t effort_at_once_;
  uint64_t loans_saved_ = 0;
  std::map<Account, Backlog> backlogs_;
  std::string* misplaced_ = nullptr;  // Only in a rehearsal.
  // What `most_for` has said since the loans last changed. A file's refused rows all ask it.
  using Question =
      std::tuple<Account, std::optional<Date>, uint64_t /*minute*/, bool /*is a wire*/>;
  mutable std::map<Question, Amount> known_most_;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
