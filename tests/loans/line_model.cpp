#include "loans/line_model.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pledger::loan_sim {
namespace {

int64_t above_zero(int64_t cents) { return std::max<int64_t>(0, cents); }

int64_t take(int64_t& left, int64_t most) {
  const int64_t taken = std::min(left, above_zero(most));
  left -= taken;
  return taken;
}

int64_t fee_of(const Loan& loan) { return (loan.amount * loan.terms.fee + 50) / 100; }

int64_t day_by_day(const Loan& loan, int end) {
  int64_t sum = 0;
  for (int day = loan.value_date; day < end; ++day) {
    sum += (loan.amount - loan.paid(day).principal) *
           (loan.terms.rate + (day >= loan.due ? loan.terms.late_margin : 0));
  }
  return (sum + 18'000) / 36'000;
}

// Every line here has a rate, but some have no fee.
int64_t balance(const Loan& loan, int64_t interest) {
  const Parts paid = loan.paid();
  return loan.amount + interest + (loan.terms.fee > 0 ? fee_of(loan) : paid.fees) - paid.sum();
}

}  // namespace

Parts Loan::paid(int through_day) const {
  Parts sum;
  for (const auto& [day, parts] : instalments) sum = day <= through_day ? sum + parts : sum;
  return sum;
}

int64_t Loan::interest_before(int day) const {
  int last = value_date;
  for (const auto& instalment : instalments) last = std::max(last, instalment.first);
  const int64_t by_then = day_by_day(*this, std::min(last, day));
  return balance(*this, by_then) <= 0 ? by_then : day_by_day(*this, day);
}

Parts Loan::unpaid(int day) const {
  return {fee_of(*this) - paid().fees, interest_before(day) - paid().interest,
          amount - paid().principal};
}

int64_t Loan::owed() const { return above_zero(balance(*this, interest_before(terms.today))); }

void LineModel::book(const Event& event) { apply(events_.emplace_back(event)); }

void LineModel::undo(const std::string& loan_or_payback) {
  std::erase_if(events_, [&](const Event& event) {
    const auto* loan = std::get_if<Loan>(&event);
    const auto* payback = std::get_if<Payback>(&event);
    return (loan != nullptr && loan->id == loan_or_payback) ||
           (payback != nullptr && payback->ref == loan_or_payback);
  });
  loans_.clear();
  surplus_ = 0;
  for (const Event& event : events_) apply(event);
}

void LineModel::apply(const Event& event) {
  if (const auto* loan = std::get_if<Loan>(&event)) {
    const Parts set_off{.principal = take(surplus_, loan->amount)};
    loans_.emplace_back(*loan).instalments.emplace_back(loan->value_date, set_off);
    return;
  }
  if (const auto* payback = std::get_if<Payback>(&event)) return allot(*payback);
  for (Loan& loan : loans_) {
    if (loan.id == std::get<Extension>(event).loan) loan.due = std::get<Extension>(event).due;
  }
}

std::vector<Loan*> LineModel::in_turn(const std::string& named) {
  std::vector<Loan*> turn;
  for (Loan& loan : loans_) {
    const Parts unpaid = loan.unpaid(1);
    if (loan.id == named || std::max({unpaid.fees, unpaid.interest, unpaid.principal}) > 0)
      turn.push_back(&loan);
  }
  std::ranges::sort(turn, {}, [&](const Loan* loan) {
    return std::tuple(loan->id != named, loan->due, loan->number);
  });
  return turn;
}

// Charges go at most one open loan further than the principal, and what is left to the first loan.
void LineModel::allot(const Payback& payback) {
  Parts left = payback.parts;
  const std::vector<Loan*> turn = in_turn(payback.loan);
  for (Loan* loan : turn) {
    const int day = payback.day.value_or(loan->terms.today);
    const Parts unpaid = loan->unpaid(day);
    const bool is_last = payback.parts.principal > 0 && left.principal == 0 && unpaid.principal > 0;
    loan->instalments.push_back(
        {day,
         {take(left.fees, unpaid.fees), take(left.interest, unpaid.interest),
          take(left.principal, unpaid.principal)}});
    if (loan != turn.front() && loan->instalments.back().second == Parts{})
      loan->instalments.pop_back();
    if (is_last) break;
  }
  surplus_ += std::exchange(left.principal, 0);
  if (turn.empty()) return;
  auto& of_first = turn.front()->instalments;
  of_first.back().second = of_first.back().second + left;
  if (of_first.back().second == Parts{}) of_first.pop_back();
}

LineModel::Split LineModel::split(const Payback& asked, bool is_wire) {
  Split split;
  Parts parts;
  int64_t left = asked.parts.principal;
  for (const Loan* loan : in_turn(asked.loan)) {
    if (left == 0) break;
    const int day = asked.day.value_or(loan->terms.today);
    if (std::min(loan->value_date, loan->terms.today) > day) {
      split.passes_a_loan = true;
      continue;
    }
    int last = day;
    for (const auto& [later, paid] : loan->instalments)
      last = paid.interest > 0 ? std::max(last, later) : last;
    const Parts unpaid = loan->unpaid(last);
    if (is_wire) {
      parts.fees += take(left, unpaid.fees);
      parts.interest += take(
          left, std::min(unpaid.interest, loan->interest_before(day) - loan->paid(day).interest));
    }
    const int64_t principal = take(left, unpaid.principal);
    parts.principal += principal;
    split.outstanding.emplace_back(loan->id, unpaid.principal - principal);
  }
  if (left == 0) split.parts = parts;
  return split;
}

const Loan& LineModel::loan(const std::string& id) const {
  return loans_.at(std::ranges::find(loans_, id, &Loan::id) - loans_.begin());
}

Parts LineModel::received() const {
  Parts sum;
  for (const Event& event : events_) {
    if (const auto* payback = std::get_if<Payback>(&event)) sum = sum + payback->parts;
  }
  return sum;
}

}  // namespace pledger::loan_sim
