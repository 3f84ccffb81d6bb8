// The lines and payments that the final ledger implies, worked out with arithmetic of its own.
#pragma once

#include "contracts/pool/rules/place.h"
#include "sim/world.h"

namespace pledger::sim {

using notes::Amount;
using notes::MemberId;

// docs/clerks/lines.md says what each amount is.
struct Line {
  Amount limit;
  Amount paid_out;
  Amount awaiting;
  Amount cut;
  Amount written_off;
  bool is_stopped = false;
  bool operator==(const Line&) const = default;

  Amount kept_for_cut() const { return std::min(cut, releasable()); }
  Amount releasable() const {
    return std::max(Amount{}, limit - std::max(Amount{}, paid_out + awaiting));
  }
};

// All lines, as they are at one place in the ledger's order.
class Lines {
 public:
  struct Payment {
    MemberId bank = 0;
    MemberId borrower = 0;
    Amount amount;
    bool was_within_line = false;  // When it came.
    bool must_go_back = false;
  };

  Lines(const Founding& founding, Report& report);

  // Applies a committed request that has a counterparty, and reports the rules that it breaks.
  void apply(MemberId from, const pool::LedgerRequest& request, const pool::Place& place);

  const Line& of(MemberId lender, MemberId borrower) const { return lines_[lender][borrower]; }
  const std::map<pool::Place, Payment>& undecided() const { return undecided_; }
  bool was_accepted_late(const pool::Place& place) const { return accepted_late_.contains(place); }
  // The cash of a bank's undecided payments, and the room that it must return.
  pool::Balances reserved_by(MemberId bank) const;
  Amount cut_from(MemberId borrower) const;
  // Whether its line has no place for a bank's acceptance, cut or write-off.
  bool is_beyond(MemberId bank, const pool::LedgerRequest& request) const;
  // Whether the member's wallet should return or release something unasked, out of `held`.
  bool has_due(MemberId member, const pool::Balances& held) const;

 private:
  struct Excess {
    MemberId bank = 0;
    MemberId borrower = 0;
    Amount amount;
  };

  // What a request adds to a line's amounts.
  struct Entry {
    MemberId lender = 0;
    MemberId borrower = 0;
    Amount paid_out;
    Amount written_off;
    std::optional<pool::Place> accepted;  // The payment, if the request is an acceptance.
  };

  void release(MemberId borrower, const pool::LedgerRequest& request, ledger::Position position);
  void return_release(MemberId bank, const pool::LedgerRequest& request);
  void pay(MemberId from, const pool::LedgerRequest& request, const pool::Place& place);
  void answer(MemberId bank, const pool::LedgerRequest& request);
  void cancel(MemberId bank, const pool::LedgerRequest& request);
  void book(const Entry& entry);
  void object_beyond(MemberId bank, MemberId borrower, Amount allowed);

  Report* report_;
  std::array<std::array<Line, kMembers>, kMembers> lines_{};  // By lender and borrower.
  // What was ever cut, less what the borrower's wallet has released unasked.
  std::array<std::array<Amount, kMembers>, kMembers> unreleased_{};
  std::map<pool::Place, Payment> undecided_;
  // Accepted when they had to go back. These clerks cancel nothing, so no others may be cancelled.
  std::map<pool::Place, Payment> accepted_late_;
  std::map<ledger::Position, Excess> excesses_;
  std::vector<Entry> entries_;
};

inline bool must_fit_line(const pool::LedgerRequest& request) {
  using enum pool::Operation;
  return request.operation == accept || request.operation == cut || request.operation == write_off;
}

inline bool releases_a_cut(const pool::LedgerRequest& request) {
  return request.operation == pool::Operation::release && request.ref.starts_with("CUT P");
}

}  // namespace pledger::sim
