#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {
namespace {

Charge fee_credit_of(const LoanStanding& loan, const LineTerms& terms) {
  return terms.fee != Rate{} ? loan.fee_paid.less(loan.fee) : Charge{};
}

Charge credit_of(const LoanStanding& loan, const LineTerms& terms) {
  const bool has_interest = terms.rate != Rate{} || terms.late_margin != Rate{};
  return (has_interest ? loan.interest_paid.less(loan.interest) : Charge{}) +
         fee_credit_of(loan, terms);
}

// Later wires paid first for what accrued after the day, and only the rest for what had by then.
Charge interest_due(const Loan& loan, const LoanStanding& on_its_day, const Place& step) {
  Date last = on_its_day.day;
  Charge paid_later;
  for (const Instalment& one : loan.instalments) {
    if (one.undone_ms || one.value_date <= on_its_day.day || one.paid.interest == Amount{})
      continue;
    last = std::max(last, one.value_date);
    paid_later += Charge::of(one.paid.interest);
  }
  const Viewpoint then{.unix_time_ms = late_on(last, loan.offset()), .extended_before = step};
  const Charge accrued_later = standing_of(loan, then).value().interest - on_its_day.interest;
  const Charge paid = on_its_day.interest_paid - paid_later + paid_later.less(accrued_later);
  return on_its_day.interest.less(paid);
}

}  // namespace

std::optional<CreditKind> credit_spent_by(const Posting& payback) {
  return payback.is_between_banks ? std::nullopt : credit_spent_by(payback.ref, payback.details);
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
  for (const Instalment& one : instalments) {
    if (!one.undone_ms) last = std::max(last, one.value_date);
  }
  return last;
}

std::string_view to_string(LoanStatus status) {
  constexpr std::array kNames{"open", "overdue", "repaid", "cancelled"};
  return kNames.at(static_cast<size_t>(status));
}

std::optional<LoanStanding> standing_of(const Loan& loan, const Viewpoint& viewpoint) {
  const auto is_known = [&](std::optional<uint64_t> booked_ms) {
    return booked_ms && *booked_ms < viewpoint.known_until_ms;
  };
  const auto is_later = [&](Date date) { return viewpoint.on && date > *viewpoint.on; };
  if (!is_known(loan.booked_ms) || is_later(loan.value_date)) return std::nullopt;
  const Date accrued_to = viewpoint.on.value_or(date_at(viewpoint.unix_time_ms, loan.offset()));
  LoanStanding now{
      .day = viewpoint.day_at(loan.offset()), .principal = loan.amount, .due = loan.first_due};
  for (const Extension& extension : loan.extensions) {
    if (is_known(extension.booked_ms) && extension.step < viewpoint.extended_before)
      now.due = extension.due;
  }
  if (is_known(loan.cancelled_ms)) {
    now.status = LoanStatus::cancelled;
    return now;
  }

  const LineTerms terms = loan.terms.value_or(LineTerms{});
  Accrual accrual(terms, now.due);
  Date last_paid = loan.value_date;
  for (const Instalment& one : loan.instalments) {
    const bool is_set_off = one.step == loan.step;
    if (!is_known(one.booked_ms) || is_known(one.undone_ms)) continue;
    if (is_set_off && loan.is_between_banks) {
      now.principal -= one.paid.principal;
    } else if (is_set_off || !is_later(one.value_date)) {
      now.repaid += one.paid.principal;
      now.interest_paid += Charge::of(one.paid.interest);
      now.fee_paid += Charge::of(one.paid.fees);
      accrual.add(one.paid.principal, loan.value_date, std::min(one.value_date, accrued_to));
      last_paid = std::max(last_paid, one.value_date);
    }
  }
  if (now.principal == Amount{}) return std::nullopt;
  now.outstanding = now.principal - now.repaid;
  now.fee = fee_on(now.principal, terms);
  const auto accrue = [&](Date first, Date end) {
    accrual.add(now.outstanding, first, end);
    now.interest = accrual.total();
    now.credit = credit_of(now, terms);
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
