// What a new payback is to say. LoanBook::allot then books what it says, by rules that never
// change, since all of history and the other side's wallet go by them too.
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {

// What a payback would have paid, had it been booked on its day.
struct LoanBook::Shares {
  Parts total;
  Amount left;
  std::optional<Place> last;  // The last loan that it repays, or else the first that it pays.
  std::set<Date> days;        // Its day, in those loans' calendars.
  bool passes_over = false;
};

LoanBook::Shares LoanBook::shares_of(const Posting& payback, const Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Shares shares{.left = payback.amount};
  Charge covered;
  const auto pay = [&](const Loan& loan, const LoanStanding& owed) {
    const std::optional<Payable> due = payable_on(loan, owed, payback.step, details.passing);
    shares.passes_over |= due != payable_on(loan, owed, payback.step, Passing::nothing);
    if (!due || (owed.outstanding == Amount{} && *due == Payable{})) return true;
    covered += Charge::of(owed.outstanding) - due->principal;
    if (details.wired != Amount{}) {
      shares.total.fees += take_from(shares.left, due->fee);
      shares.total.interest += take_from(shares.left, due->interest);
    }
    const Amount principal = take_from(shares.left, due->principal);
    shares.total.principal += principal;
    if (principal > Amount{} || (!shares.last && *due != Payable{})) shares.last = loan.id;
    shares.days.insert(owed.day);
    return shares.left > Amount{};
  };
  in_turn(payback, details.wired + details.interest + details.fees != Amount{}, draft, pay);
  // A wire that is more than is owed repays what credits cover too.
  shares.total.principal += take_from(shares.left, covered);
  return shares;
}

// Release 0.5 passes over nothing, but does begin with the loan that a payback names. So a payback
// says that it passes only if no name gives the same books.
Details LoanBook::in_plainest_form(Posting payback, const Shares& shares,
                                   const Draft& draft) const {
  const Details passing = unpack_details(payback.details).value();
  Details plain = passing;
  plain.passing = Passing::nothing;
  // With no date and no charge, nothing else would show that it was a wire.
  if (plain == Details{.loan = plain.loan}) return passing;
  if (!shares.passes_over) return plain;
  const auto books_after = [&](const Details& details) {
    Draft after = draft;
    payback.details = pack(details);
    allot(payback, payback.unix_time_ms, after);
    return after.changes;
  };
  const auto wanted = books_after(passing);
  if (books_after(plain) == wanted) return plain;
  if (!plain.loan) plain.loan = shares.last;
  return books_after(plain) == wanted ? plain : passing;
}

LoanBook::Completion LoanBook::complete(Posting payback, uint64_t now_ms,
                                        const Draft& draft) const {
  Details details = unpack_details(payback.details).value();
  if (credit_spent_by(payback)) {
    return has_its_credit(payback, draft) ? Completion{true, payback.amount, details}
                                          : Completion{};
  }
  // One that a recovery has lost comes back with its parts, and passes over what it did before.
  details.passing = std::max(
      details.passing, details.wired != Amount{} ? Passing::credits_too : Passing::newer_loans);
  payback.details = pack(details);
  Shares shares = shares_of(payback, draft);
  if (!details.value_date && shares.days.size() == 1) details.value_date = *shares.days.begin();
  // Loans in different time zones each take the day of the seal, for as long as that is the wire's.
  if (!details.value_date && !shares.days.empty()) {
    payback.unix_time_ms = now_ms;
    const Shares by_now = shares_of(payback, draft);
    if (by_now.days != shares.days || by_now.total != shares.total) {
      details.value_date = *shares.days.begin();
      payback.details = pack(details);
      shares = shares_of(payback, draft);
    }
  }
  if (shares.left > Amount{}) return {};

  if (std::exchange(details.wired, {}) != Amount{}) {
    details.fees = shares.total.fees;
    details.interest = shares.total.interest;
  }
  payback.amount = shares.total.principal;
  payback.details = pack(details);
  return {true, payback.amount, in_plainest_form(payback, shares, draft)};
}

}  // namespace pledger::pool
