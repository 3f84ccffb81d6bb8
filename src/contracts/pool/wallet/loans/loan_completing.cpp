// What a new payback is to say. LoanBook::allot then books what it says, by rules that never
// change, since all of history and the other side's wallet go by them too.
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {
namespace {

// Later wires paid first for what accrued after the day, and only the rest for what had by then.
Charge interest_due(const Loan& loan, const LoanStanding& on_its_day) {
  Date last = on_its_day.day;
  Charge paid_later;
  for (const Instalment& one : loan.instalments) {
    if (one.undone_ms || one.value_date <= on_its_day.day || one.paid.interest == Amount{})
      continue;
    last = std::max(last, one.value_date);
    paid_later += Charge::of(one.paid.interest);
  }
  const Charge accrued_later =
      standing_of(loan, {.unix_time_ms = late_on(last, loan.offset())}).value().interest -
      on_its_day.interest;
  const Charge paid = on_its_day.interest_paid - paid_later + paid_later.less(accrued_later);
  return on_its_day.interest.less(paid);
}

// Interest that was paid after the day may be for later days, and so gives no credit on it.
Charge credit_on_the_day(const Loan& loan, const LoanStanding& on_its_day) {
  const auto is_later = [&](const Instalment& one) {
    return !one.undone_ms && one.value_date > on_its_day.day;
  };
  return std::ranges::any_of(loan.instalments, is_later) ? Charge{} : on_its_day.credit;
}

}  // namespace

// What a payback would have paid, had it been booked on its day.
struct LoanBook::Shares {
  Parts total;
  Amount left;
  std::vector<std::pair<Place, Amount>> principal;  // By loan, in turn.
  std::set<Date> days;                              // Its day, in those loans' calendars.
  bool passes_over = false;  // A newer loan, or principal that a credit covers.
  LoanTurn reach;
};

LoanBook::Shares LoanBook::shares_of(const Posting& payback, const Draft& draft,
                                     bool spares_credits) const {
  const Details details = unpack_details(payback.details).value();
  Shares shares{.left = payback.amount};
  const auto pay = [&](const Loan& loan, const LoanStanding& owed) {
    if (loan.id != details.loan) shares.reach = LoanTurn::of(owed.due, loan.id);
    if (loan.first_day() > owed.day) {
      shares.passes_over = true;
      return true;
    }
    const Charge interest = interest_due(loan, owed);
    const Charge credit = spares_credits ? credit_on_the_day(loan, owed) : Charge{};
    shares.passes_over |= credit != Charge{} && owed.outstanding > Amount{};
    if (owed.unpaid().less(credit) + interest == Charge{}) return true;
    if (details.wired != Amount{}) {
      shares.total.fees += take_from(shares.left, owed.fee.less(owed.fee_paid));
      shares.total.interest += take_from(shares.left, interest);
    }
    const Amount principal = take_from(shares.left, Charge::of(owed.outstanding).less(credit));
    shares.total.principal += principal;
    shares.principal.emplace_back(loan.id, principal);
    shares.days.insert(owed.day);
    return shares.left > Amount{};
  };
  in_turn(payback, details.wired + details.interest + details.fees != Amount{}, draft, pay);
  if (shares.left > Amount{}) shares.reach = LoanTurn::of({}, {UINT64_MAX});
  return shares;
}

// The books take loans in turn whatever their dates, but begin with the one that a payback names.
// So it can pass over loans only on the way to the last that it repays, by naming that one.
std::optional<Details> LoanBook::steer(Posting payback, const Shares& shares,
                                       const Draft& draft) const {
  Details details = unpack_details(payback.details).value();
  if (!shares.passes_over || shares.principal.empty()) return details;
  const auto last_repaid =
      std::ranges::find_if(shares.principal.rbegin(), std::prev(shares.principal.rend()),
                           [](const auto& share) { return share.second > Amount{}; });
  if (!details.loan) details.loan = last_repaid->first;
  payback.details = pack(details);
  Draft after = draft;
  payback.step.index = 1;  // To tell its instalments from the draft's.
  allot(payback, payback.unix_time_ms, after);
  const auto gets_its_share = [&](const std::pair<Place, Amount>& share) {
    if (share.second == Amount{}) return true;
    const auto change = after.changes.find(share.first);
    return change != after.changes.end() &&
           std::ranges::any_of(change->second.after.instalments, [&](const Instalment& one) {
             return one.step == payback.step && one.paid.principal == share.second;
           });
  };
  return std::ranges::all_of(shares.principal, gets_its_share) ? std::optional(details)
                                                               : std::nullopt;
}

// A wire that is more than is owed, or that cannot be steered, repays what a credit covers too.
LoanBook::Completion LoanBook::complete(const Posting& payback, uint64_t now_ms,
                                        const Draft& draft) const {
  const bool is_wire = unpack_details(payback.details).value().wired != Amount{};
  const Completion first = try_to_complete(payback, now_ms, draft, /*spares_credits=*/is_wire);
  if (first.fits || !is_wire) return first;
  Completion second = try_to_complete(payback, now_ms, draft, /*spares_credits=*/false);
  second.reach = first.reach;
  return second;
}

LoanBook::Completion LoanBook::try_to_complete(const Posting& payback, uint64_t now_ms,
                                               const Draft& draft, bool spares_credits) const {
  Posting booked = payback;
  Details details = unpack_details(payback.details).value();
  Shares shares = shares_of(payback, draft, spares_credits);
  if (!details.value_date && shares.days.size() == 1) details.value_date = *shares.days.begin();
  // Loans in different time zones each take the day of the seal, for as long as that is the wire's.
  if (!details.value_date && !shares.days.empty()) {
    booked.unix_time_ms = now_ms;
    const Shares by_now = shares_of(booked, draft, spares_credits);
    if (by_now.days != shares.days || by_now.total != shares.total) {
      details.value_date = *shares.days.begin();
      booked.details = pack(details);
      shares = shares_of(booked, draft, spares_credits);
    }
  }
  if (shares.left > Amount{}) return {.reach = shares.reach};

  if (std::exchange(details.wired, {}) != Amount{}) {
    details.fees = shares.total.fees;
    details.interest = shares.total.interest;
  }
  booked.amount = shares.total.principal;
  booked.details = pack(details);
  const std::optional<Details> steered = steer(booked, shares, draft);
  if (!steered) return {.reach = shares.reach};
  return {true, booked.amount, *steered, shares.reach};
}

}  // namespace pledger::pool
