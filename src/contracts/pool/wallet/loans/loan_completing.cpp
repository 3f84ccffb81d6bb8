// What a new payback is to say. LoanBook::allot then books what it says, by rules that never
// change, since all of history and the other side's wallet go by them too.
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {

// What a payback would have paid, had it been booked on its day.
struct LoanBook::Shares {
  Parts total;
  Amount left;
  std::optional<Place> last;  // The last loan that it repays, or else the first that it pays.
  std::set<Place> paid;
  std::set<Date> days;  // Its day, in those loans' calendars.
  bool passes_over = false;
};

LoanBook::Shares LoanBook::shares_of(const Posting& payback, const Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Shares shares{.left = payback.amount};
  Charge covered;
  Parts stated{details.fees, details.interest};  // They go as far as `allot_once` takes them.
  const auto pay = [&](const Loan& loan, const LoanStanding& owed) {
    const std::optional<Payable> due = payable_on(loan, owed, payback.step, details.passing);
    shares.passes_over |= due != payable_on(loan, owed, payback.step, Passing::nothing);
    if (!due || (owed.outstanding == Amount{} && *due == Payable{})) return true;
    covered += Charge::of(owed.outstanding) - due->principal;
    const std::pair before(shares.left, stated);
    const bool is_past_principal =
        payback.amount > Amount{} && shares.left == Amount{} && due->principal != Charge{};
    take_from(stated.fees, due->fee);
    take_from(stated.interest, due->interest);
    if (details.wired != Amount{}) {
      shares.total.fees += take_from(shares.left, due->fee);
      shares.total.interest += take_from(shares.left, due->interest);
    }
    const Amount principal = take_from(shares.left, due->principal);
    shares.total.principal += principal;
    if (principal > Amount{} || (!shares.last && *due != Payable{})) shares.last = loan.id;
    if (std::pair(shares.left, stated) != before ||
        (payback.amount == Amount{} && shares.paid.empty() && *due != Payable{})) {
      shares.paid.insert(loan.id);
    }
    shares.days.insert(owed.day);
    return shares.left > Amount{} || (stated != Parts{} && !is_past_principal);
  };
  in_turn(payback, details.wired + details.interest + details.fees != Amount{}, draft, pay);
  // A wire that is more than is owed repays what credits cover too.
  shares.total.principal += take_from(shares.left, covered);
  return shares;
}

// Release 0.5 passes over nothing, but does begin with the loan that a payback names.
std::optional<Details> LoanBook::in_plain_form(Posting payback, const Shares& shares, bool is_exact,
                                               const Draft& draft) const {
  const Details passing = unpack_details(payback.details).value();
  Details plain = passing;
  plain.passing = Passing::nothing;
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
  // No form is nearer for one loan. Only interest that a later wire has paid can then go elsewhere.
  const bool is_nearest = !is_exact && shares.paid == std::set{plain.loan.value_or(Place{})};
  return is_nearest || books_after(plain) == wanted ? std::optional(plain) : std::nullopt;
}

LoanBook::Completion LoanBook::complete(Posting payback, uint64_t now_ms, const Draft& draft,
                                        bool may_pass) const {
  const Details asked = unpack_details(payback.details).value();
  const Completion as_asked{true, payback.amount, asked};
  if (credit_spent_by(payback)) return has_its_credit(payback, draft) ? as_asked : Completion{};
  const bool is_wire = asked.wired != Amount{};
  Details details = asked;
  details.passing = std::max(asked.passing, is_wire ? Passing::credits_too : Passing::newer_loans);
  payback.details = pack(details);
  Shares shares = shares_of(payback, draft);
  // Only one that a recovery has lost says already what it passes over. It keeps that form.
  if (asked.passing != Passing::nothing) return shares.left == Amount{} ? as_asked : Completion{};
  const bool is_steered = is_wire || asked.value_date;
  if (!is_steered && (!shares.passes_over || shares.left > Amount{})) return as_asked;

  if (!details.value_date && !shares.days.empty()) {
    // Loans in different time zones each take the day of the seal, for as long as that is the
    // wire's. With no date and no charge, only what it passes would show that it was a wire.
    payback.unix_time_ms = now_ms;
    const bool is_marked = may_pass || shares.total.fees + shares.total.interest != Amount{};
    const auto is_the_same_by_now = [&] {
      const Shares by_now = shares_of(payback, draft);
      return by_now.days == shares.days && by_now.total == shares.total;
    };
    if (!is_wire || shares.days.size() == 1 || !is_marked || !is_the_same_by_now()) {
      details.value_date = *shares.days.begin();
      payback.details = pack(details);
      shares = shares_of(payback, draft);
    }
  }
  if (shares.left > Amount{}) return {};

  if (is_wire) {
    details.wired = {};
    details.fees = shares.total.fees;
    details.interest = shares.total.interest;
  }
  payback.amount = shares.total.principal;
  payback.details = pack(details);
  if (is_wire && details == Details{.loan = details.loan, .passing = details.passing})
    return {true, payback.amount, details};
  const std::optional<Details> plain = in_plain_form(payback, shares, may_pass, draft);
  if (!plain && !may_pass) return {};
  return {true, payback.amount, plain.value_or(details)};
}

}  // namespace pledger::pool
