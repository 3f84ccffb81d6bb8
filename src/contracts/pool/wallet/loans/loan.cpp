#include "contracts/pool/wallet/loans/loan.h"

#include "base/check.h"

namespace pledger::pool {
namespace {

Charge fee_credit_of(const LoanStanding& loan, const LineTerms& terms) {
  return terms.fee != Rate{} ? loan.fee_beyond_terms() : Charge{};
}

Charge credit_of(const LoanStanding& loan, const LineTerms& terms, bool is_repriced) {
  const bool has_interest = terms.rate != Rate{} || terms.late_margin != Rate{} || is_repriced;
  return (has_interest ? loan.interest_beyond_terms() : Charge{}) + fee_credit_of(loan, terms);
}

// The sum of the instalments that count from a viewpoint.
struct Repaid {
  Accrual accrual;  // On their principal, for as long as that was out.
  Date last_day;
  bool is_repriced = false;
  Amount set_off{};  // Between banks. It is no part of the loan.
  Amount principal{};
  Charge interest{};
  Charge fees{};
  Amount principal_waived{};
  Charge interest_waived{};
  Charge fees_waived{};
};

// Calls `visit` with the value date and the parts of all that stands.
void for_all_paid(const Loan& loan, auto visit) {
  for (const DaySum& sum : loan.filed_sums) visit(sum.value_date, sum.paid);
  for (const Instalment& one : loan.instalments) {
    if (!one.undone_ms) visit(one.value_date, one.paid);
  }
}

Repaid repaid_on(const Loan& loan, const Viewpoint& viewpoint, std::optional<Date> due) {
  std::vector<RateChange> rates;
  for (const auto& [step, change, booked_ms] : loan.repricings) {
    if (!viewpoint.knows(booked_ms) || step >= viewpoint.extended_before) continue;
    while (!rates.empty() && rates.back().from >= change.from) rates.pop_back();
    rates.push_back(change);
  }
  Repaid sum{Accrual(loan.terms.value_or(LineTerms{}), due, rates), loan.value_date,
             !rates.empty()};
  const Date accrued_to = viewpoint.accrued_to(loan.offset());
  const auto add = [&](Date value_date, const Parts& paid) {
    sum.principal += paid.principal;
    sum.interest += Charge::of(paid.interest);
    sum.fees += Charge::of(paid.fees);
    sum.accrual.add(paid.principal, loan.value_date, std::min(value_date, accrued_to));
    sum.last_day = std::max(sum.last_day, value_date);
  };
  PLEDGER_CHECK(!loan.last_filed || viewpoint.known_until_ms == UINT64_MAX);
  for (const auto& [value_date, paid] : loan.filed_sums) {
    if (!viewpoint.leaves_out(value_date)) add(value_date, paid);
  }
  for (const Instalment& one : loan.instalments) {
    const bool is_set_off = one.step == loan.step;
    if (!viewpoint.knows(one.booked_ms) || viewpoint.knows(one.undone_ms)) continue;
    if (is_set_off && loan.is_between_banks) {
      sum.set_off += one.paid.principal;
    } else if (is_set_off || !viewpoint.leaves_out(one.value_date)) {
      add(one.value_date, one.paid);
      if (!loan.is_waived(one)) continue;
      sum.principal_waived += one.paid.principal;
      sum.interest_waived += Charge::of(one.paid.interest);
      sum.fees_waived += Charge::of(one.paid.fees);
    }
  }
  return sum;
}

// Later wires paid first for what accrued after the day, and only the rest for what had by then.
Charge interest_due(const Loan& loan, const LoanStanding& on_its_day, const Place& step) {
  Date last = on_its_day.day;
  Charge paid_later;
  for_all_paid(loan, [&](Date value_date, const Parts& paid) {
    if (value_date <= on_its_day.day || paid.interest == Amount{}) return;
    last = std::max(last, value_date);
    paid_later += Charge::of(paid.interest);
  });
  const Viewpoint then{.unix_time_ms = late_on(last, loan.offset()), .extended_before = step};
  const Charge accrued_later = standing_of(loan, then).value().interest - on_its_day.interest;
  const Charge paid = on_its_day.interest_paid - paid_later + paid_later.less(accrued_later);
  return on_its_day.interest.less(paid);
}

}  // namespace

std::optional<CreditKind> credit_spent_by(const Posting& payback) {
  return payback.is_between_banks ? std::nullopt : credit_spent_by(payback.ref, payback.details);
}

Passing passing_of(const Posting& payback) {
  const Passing stated = unpack_details(payback.details).value().passing;
  const bool is_implied = payback.goes_by_value_dates && !credit_spent_by(payback);
  return is_implied ? std::max(stated, Passing::newer_loans) : stated;
}

Date value_date_of(const Posting& posting, UtcOffset loans_offset) {
  const std::optional<Date> stated = unpack_details(posting.details).value().value_date;
  return stated.value_or(date_at(posting.unix_time_ms, loans_offset));
}

Parts parts_of_credit(CreditKind kind, Amount principal) {
  Parts parts{.principal = principal};
  (kind == CreditKind::fee ? parts.fees : parts.interest) = -principal;
  return parts;
}

Parts parts_paid_by(const Posting& payback) {
  if (payback.kind != Posting::payback && payback.kind != Posting::reversal) return {};
  if (const auto credit = credit_spent_by(payback))
    return parts_of_credit(*credit, -payback.change_of_paid_out());
  const Details details = unpack_details(payback.details).value();
  if (payback.kind == Posting::payback) return {details.fees, details.interest, payback.amount};
  return {-details.fees, -details.interest, -payback.amount};
}

Date Loan::last_paid_on() const {
  Date last = value_date;
  for_all_paid(*this, [&](Date day, const Parts&) { last = std::max(last, day); });
  return last;
}

std::map<Date, Amount> Loan::repaid_by_day() const {
  std::map<Date, Amount> repaid;
  for_all_paid(*this, [&](Date day, const Parts& paid) { repaid[day] += paid.principal; });
  return repaid;
}

std::string_view to_string(LoanStatus status) {
  constexpr std::array kNames{"open", "overdue", "repaid", "cancelled"};
  return kNames.at(static_cast<size_t>(status));
}

std::optional<LoanStanding> standing_of(const Loan& loan, const Viewpoint& viewpoint) {
  if (!viewpoint.knows(loan.booked_ms) || viewpoint.leaves_out(loan.value_date))
    return std::nullopt;
  const Date accrued_to = viewpoint.accrued_to(loan.offset());
  LoanStanding now{.day = viewpoint.day_at(loan.offset()), .due = loan.first_due};
  for (const Extension& extension : loan.extensions) {
    if (viewpoint.knows(extension.booked_ms) && extension.step < viewpoint.extended_before)
      now.due = extension.due;
  }
  if (viewpoint.knows(loan.cancelled_ms)) {
    now.rate = loan.terms.value_or(LineTerms{}).rate;
    now.principal = loan.amount;
    now.status = LoanStatus::cancelled;
    return now;
  }

  const LineTerms terms = loan.terms.value_or(LineTerms{});
  Repaid repaid = repaid_on(loan, viewpoint, now.due);
  Accrual& accrual = repaid.accrual;
  const Date last_paid = repaid.last_day;
  now.principal = loan.amount - repaid.set_off;
  now.repaid = repaid.principal;
  now.interest_paid = repaid.interest;
  now.fee_paid = repaid.fees;
  now.rate = accrual.rate_on(now.day);
  now.principal_waived = repaid.principal_waived;
  now.interest_waived = repaid.interest_waived;
  now.fee_waived = repaid.fees_waived;
  if (now.principal == Amount{}) return std::nullopt;
  now.outstanding = now.principal - now.repaid;
  now.fee = fee_on(now.principal, terms);
  const auto accrue = [&](Date first, Date end) {
    accrual.add(now.outstanding, first, end);
    now.interest = accrual.total();
    now.credit = credit_of(now, terms, repaid.is_repriced);
  };
  accrue(loan.value_date, std::min(last_paid, accrued_to));
  if (now.owed() != Charge{}) accrue(last_paid, accrued_to);  // What a credit has settled stays so.
  if (now.outstanding == Amount{}) {
    now.status = LoanStatus::repaid;
    return now;
  }
  now.days_overdue = days_overdue(now.due, now.day);
  now.status = now.days_overdue > 0 ? LoanStatus::overdue : LoanStatus::open;
  return now;
}

// A write-off that comes back, as when its recovery is reversed, counts from its first day again.
Impairment impairment_of(const Loan& loan, const Viewpoint& viewpoint,
                         const LoanStanding& standing) {
  const auto known = std::ranges::subrange(
      loan.write_offs.begin(), std::ranges::lower_bound(loan.write_offs, viewpoint.known_until_ms,
                                                        {}, &WrittenOff::since_ms));
  if (known.empty()) return {};
  const Amount written_off = std::min(known.back().amount, standing.outstanding);
  const Date end = viewpoint.accrued_to(loan.offset());
  Accrual earned = repaid_on(loan, viewpoint, standing.due).accrual;
  earned.add(standing.outstanding, loan.value_date, end);
  Amount suspended;
  for (const auto& [amount, since_ms] : known) {
    const Amount more = std::max(Amount{}, std::min(amount, written_off) - suspended);
    earned.add(-more, std::max(loan.value_date, date_at(since_ms, loan.offset())), end);
    suspended += more;
  }
  return {written_off,
          standing.interest.less({std::max(earned.total().cents, standing.interest_paid.cents)})};
}

std::optional<Payable> payable_on(const Loan& loan, const LoanStanding& on_its_day,
                                  const Place& step, Passing passing, bool is_left_over) {
  Payable due{on_its_day.fee.less(on_its_day.fee_paid),
              on_its_day.interest.less(on_its_day.interest_paid),
              Charge::of(on_its_day.outstanding)};
  if (passing == Passing::nothing) return due;
  if (loan.first_day() > on_its_day.day) return std::nullopt;
  // So it makes no difference whether the credit of a loan that owes nothing has been spent yet.
  if (!is_left_over && settlement_of(loan, final_standing(loan, step))) return Payable{};
  // Interest that was paid after the day may be for later days, and so gives no credit on it.
  if (loan.last_paid_on() > std::max(on_its_day.day, loan.value_date)) {
    due.interest = interest_due(loan, on_its_day, step);
  } else if (passing == Passing::credits_too) {
    Charge credit = on_its_day.credit;
    for (Charge* part : {&due.principal, &due.interest, &due.fee})
      credit = credit.less(std::exchange(*part, part->less(credit)));
  }
  return due;
}

std::optional<Settlement> settlement_of(const Loan& loan, const LoanStanding& last) {
  if (last.outstanding == Amount{} || last.owed() != Charge{}) return std::nullopt;
  const Charge of_fee = fee_credit_of(last, loan.terms.value());
  if (of_fee != Charge{}) return Settlement{CreditKind::fee, of_fee.up_to(last.outstanding)};
  return Settlement{CreditKind::interest, last.outstanding};
}

}  // namespace pledger::pool
