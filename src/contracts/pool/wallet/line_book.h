// A member's lines, as lender and as borrower, and the payments on them. All of it follows from the
// member's history, so the seed restores it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/line_log.h"
#include "contracts/pool/wallet/payments.h"
#include "contracts/pool/wallet/postings.h"

namespace pledger::pool {

class LineBook {
 public:
  // Where and when a transaction of the member's history is.
  struct Occasion {
    const notes::Registry& registry;
    ledger::Format format{};
    ledger::Position position = 0;
    uint64_t unix_time_ms = 0;

    bool is_bank(MemberId member) const { return registry.find(member)->role == notes::Role::bank; }
  };
  // What one transaction released to this bank beyond the line. One request returns all of it.
  struct Excess {
    Place place;  // Of the first release that had any.
    MemberId borrower = 0;
    Amount amount;
  };

  struct Reversal {
    Place payback;
    LineId line;
    std::string ref;
    Amount amount;
    uint64_t unix_time_ms = 0;
    bool is_refunded = false;
  };

  explicit LineBook(wallet::Store& store) : LineBook(store, store) {}
  // The postings and the log of lines go to `past`.
  LineBook(wallet::Store& store, wallet::Store& past)
      : store_(store), payments_(store), postings_(past), log_(past) {}

  Result<> load();
  Result<> erase_saved();
  // Says who the member is, once in the life of the store and before anything is applied.
  void begin(MemberId self);
  bool has_begun() const { return self_.has_value(); }

  // It gets each posting once that is saved. If the loans leave the line with other write-offs than
  // the posting has, it gives the line with those.
  using OnPosted = std::function<std::optional<CreditLine>(Posting)>;

  void open(const OpeningLine& opening);
  // Applies a transaction's lines of history. It adds to each what only the book knows: the id of a
  // payment, and the amount and reference of the payment that an answer is to.
  void apply(const Occasion& occasion, std::span<wallet::HistoryLine> lines,
             const OnPosted& on_posted = {});

  const std::map<LineId, CreditLine>& lines() const { return lines_; }
  CreditLine line(const LineId& id) const;
  CreditLine lent_to(MemberId borrower) const {
    return self_ ? line({*self_, borrower}) : CreditLine{};
  }
  CreditLine borrowed_from(MemberId bank) const {
    return self_ ? line({bank, *self_}) : CreditLine{};
  }
  const Payments& payments() const { return payments_; }
  const Postings& postings() const { return postings_; }
  const std::map<Place, Reversal>& reversals() const { return reversals_; }
  Account account_of(const LineId& id) const {
    return id.lender == self_ ? Account{true, id.borrower} : Account{false, id.lender};
  }
  // The part of one of the member's own releases that its bank does not keep.
  Result<Amount> not_kept(ledger::Position position, const wallet::Request& release) const;
  size_t count_awaiting(bool is_received) const { return counts_awaiting_.at(is_received); }

  // What this member's wallet owes without being asked: payments and room to give back as a bank,
  // and as a borrower, the lines that have been cut.
  const absl::btree_set<Place>& payments_to_return() const { return to_return_; }
  const std::map<ledger::Position, Excess>& room_to_return() const { return excesses_; }
  const std::set<LineId>& cut_lines() const { return cut_lines_; }
  // The cash of undecided payments, and the room that is to go back.
  Balances reserve() const;
  Amount excess_room() const;  // The part of it that is in `room_to_return`.

 private:
  static constexpr std::string_view kReversalsTable = "reversals.1";  // By payback.

  // A committed request from one member to another.
  struct Dealing {
    const Occasion& occasion;
    Place place;
    MemberId from = 0;
    MemberId to = 0;
    Operation operation{};
    const std::string& ref;
    Amount amount;
    const Bytes& details;
    Place step;

    Details unpacked() const { return unpack_details(details).value(); }
    LineId senders_line() const { return {from, to}; }  // On which the sender is the lender.
    LineId receivers_line() const { return {to, from}; }
  };

  void apply(const Dealing& dealing);
  void release(const Dealing& dealing);
  void pay(const Dealing& dealing);
  void answer(const Dealing& dealing);
  void cut(const Dealing& dealing);
  void pay_out(const Dealing& dealing, const Payment& payment);
  void pay_back(const Dealing& dealing, const LineId& id, Posting payback);
  void object_beyond(const LineId& id, Amount allowed, Objection objection);
  void describe(const Dealing& dealing, wallet::HistoryLine& line) const;

  // These are in line_corrections.cpp.
  void reverse(const Dealing& dealing);
  void undo_payback(const Dealing& dealing, const LineId& id, Posting reversal);
  void refund(const Dealing& dealing);
  std::optional<Payment> cancelled_by(const Dealing& dealing) const;
  void cancel(const Dealing& dealing);
  void post_correction(const Dealing& dealing, const LineId& id, Posting correction);
  void put(const Reversal& reversal);

  void change(const LineId& id, absl::FunctionRef<void(CreditLine&)> edit);
  // Call it once the line has changed. It fills in what follows from the dealing and the line.
  void post(const Dealing& dealing, const LineId& id, Posting posting);
  void post(const Dealing& dealing, Posting::Kind kind, const Payment& payment, Bytes details = {});
  void put(const Payment& payment);
  void track(const Payment& payment, bool is_added);

  wallet::Store& store_;
  std::optional<MemberId> self_;
  std::map<LineId, CreditLine> lines_;
  Payments payments_;
  Postings postings_;
  LineLog log_;
  std::map<ledger::Position, Excess> excesses_;
  std::map<Place, Reversal> reversals_;
  std::vector<Posting> posted_;  // By the request at hand.
  std::vector<LineId> changed_;  // By its transaction.

  // These follow from the above.
  std::map<LineId, absl::btree_map<Place, Amount>> awaiting_;
  std::array<size_t, 2> counts_awaiting_{};
  absl::btree_set<Place> to_return_;
  std::set<LineId> cut_lines_;
  Amount reserved_cash_;
};

}  // namespace pledger::pool
