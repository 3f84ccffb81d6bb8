#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {
namespace {

Charge credit_of(const LoanStanding& loan, const LineTerms& terms) {
  const bool has_interest = terms.rate != Rate{} || terms.late_margin != Rate{};
  return (has_interest ? loan.interest_paid.less(loan.interest) : Charge{}) +
         (terms.fee != Rate{} ? loan.fee_paid.less(loan.fee) : Charge{});
}

}  // namespace

Parts parts_paid_by(const Posting& payback) {
  if (payback.kind != Posting::payback && payback.kind != Posting::reversal) return {};
  const Details details = unpack_details(payback.details).value();
  if (payback.kind == Posting::payback) return {details.fees, details.interest, payback.amount};
  return {-details.fees, -details.interest, -payback.amount};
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

}  // namespace pledger::pool
