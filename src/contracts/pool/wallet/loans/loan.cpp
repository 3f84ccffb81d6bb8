#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

std::string_view to_string(LoanStatus status) {
  constexpr std::array kNames{"open", "overdue", "repaid", "cancelled"};
  return kNames.at(static_cast<size_t>(status));
}

std::optional<LoanStanding> standing_of(const Loan& loan, const Viewpoint& viewpoint) {
  const auto is_known = [&](std::optional<uint64_t> booked_ms) {
    return booked_ms && *booked_ms < viewpoint.known_until_ms;
  };
  const auto is_later = [&](Date date) { return viewpoint.on && date > *viewpoint.on; };
  if (!is_known(loan.booked_ms) || is_later(loan.first_day())) return std::nullopt;
  LoanStanding now{.day = viewpoint.on.value_or(date_at(viewpoint.unix_time_ms, loan.offset())),
                   .principal = loan.amount,
                   .due = loan.first_due};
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
  for (const Instalment& one : loan.instalments) {
    const bool is_set_off = one.step == loan.step;
    if (!is_known(one.booked_ms) || is_known(one.undone_ms)) continue;
    if (is_set_off && loan.is_between_banks) {
      now.principal -= one.paid.principal;
    } else if (is_set_off || !is_later(one.value_date)) {
      now.repaid += one.paid.principal;
      now.interest_paid += Charge::of(one.paid.interest);
      now.fee_paid += Charge::of(one.paid.fees);
      accrual.add(one.paid.principal, loan.value_date, std::min(one.value_date, now.day));
    }
  }
  if (now.principal == Amount{}) return std::nullopt;
  now.outstanding = now.principal - now.repaid;
  accrual.add(now.outstanding, loan.value_date, now.day);
  now.interest = accrual.total();
  now.fee = fee_on(now.principal, terms);
  if (now.outstanding == Amount{}) {
    now.status = LoanStatus::repaid;
    return now;
  }
  now.days_overdue = days_overdue(now.due, now.day);
  now.status = now.days_overdue > 0 ? LoanStatus::overdue : LoanStatus::open;
  return now;
}

}  // namespace pledger::pool
