// The waterfall takes a payback through the loans of its line in their turn. Both sides book by it
// whatever states no shares: all paybacks before format 4, one that pays more loans than a
// transaction can list, and each that a correction books again. A restore books all of history by
// it too, so what it does with the bytes of any released format must never change. The books in
// tests/fixtures/lending hold it to that.
#include <ranges>

#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {
namespace {

// A payback's date may be ahead of the calendar of a loan in another time zone. Between banks it
// may be ahead of any, since it is a payout too.
bool is_yet_to_be_paid_out(const Loan& loan, const Posting& payback, Date its_day,
                           const LoanBook::Draft& draft) {
  if (payback.goes_by_value_dates && !payback.is_between_banks)
    return loan.value_date > std::min(its_day, date_at(payback.unix_time_ms, loan.offset()));
  return draft.goes_by_value_dates && loan.value_date > its_day;
}

}  // namespace

bool LoanBook::has_its_credit(const Posting& payback, const Draft& draft) const {
  const Place id = unpack_details(payback.details).value().loan.value();
  const std::optional<Loan> loan = drafted(payback.account, id, draft);
  return loan && settlement_of(*loan, final_standing(*loan, payback.step)) ==
                     Settlement{credit_spent_by(payback).value(), payback.amount};
}

// Principal that is left over goes to what the payback has passed, so that a line's loans always
// add up to what it has paid out.
void LoanBook::allot(const Posting& payback, uint64_t now_ms, Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Parts left{details.fees, details.interest, payback.amount};
  const Passing first = passing_of(payback);
  const auto go_through = [&](Passing passing, bool is_left_over) {
    for (auto& [loan, instalment] : allot_once(payback, passing, is_left_over, left, now_ms, draft))
      pay(loan, std::move(instalment), details.cause, draft);
  };
  go_through(first, /*is_left_over=*/false);
  for (const Passing passing : {Passing::newer_loans, Passing::nothing}) {
    if ((first != Passing::nothing || draft.goes_by_value_dates) && left != Parts{})
      go_through(passing, /*is_left_over=*/true);
  }
}

// A correction leaves a waiver on its loans. If it has moved so much money there that the waiver
// has no room, the latest of that money goes on to the next loans, from the waiver's day or its
// own.
void LoanBook::waive_again(const Posting& waiver, uint64_t now_ms, Draft& draft) const {
  const Cause cause = unpack_details(waiver.details).value().cause;
  std::map<Date, Amount> moved;
  Amount on_no_loan = waiver.amount;  // An honest bank cancels no loan that has a waiver.
  for (const Place& id : waiver.loans) {
    const std::optional<Loan> loan = stored(waiver.account, id);
    if (!loan || loan->cancelled_ms) continue;
    const auto first = std::ranges::find_if(loan->instalments, [&](const Instalment& one) {
      return one.step == waiver.step && loan->is_waived(one);
    });
    if (first == loan->instalments.end()) continue;
    Amount lacking = first->paid.principal - final_standing(*loan).outstanding;
    const std::map<Date, Amount> repaid = loan->repaid_by_day();
    for (const auto& [day, principal] : repaid | std::views::reverse) {
      const Amount part = std::min(lacking, principal);
      if (part <= Amount{}) continue;
      const Date from = std::max(day, first->value_date);
      pay(*loan, {waiver.step, "", from, {.principal = -part}, now_ms}, Cause::wire, draft);
      moved[from] += part;
      lacking -= part;
    }
    pay(*loan, {waiver.step, waiver.ref, first->value_date, first->paid, now_ms}, cause, draft);
    on_no_loan -= first->paid.principal;
  }
  if (on_no_loan > Amount{}) moved[value_date_of(waiver, {})] += on_no_loan;

  Posting money = waiver;
  money.ref.clear();
  for (const auto& [day, principal] : moved) {
    money.amount = principal;
    money.details = pack({.value_date = day});
    allot(money, now_ms, draft);
  }
}

// Each part goes through the loans by itself. Charges follow the principal as far as a wire's
// would, and any that no loan owes stay with the first, since a bank may reckon interest in its own
// way.
LoanBook::Allotment LoanBook::allot_once(const Posting& payback, Passing passing, bool is_left_over,
                                         Parts& left, uint64_t now_ms, const Draft& draft) const {
  Allotment shares;
  const std::optional<CreditKind> credit = credit_spent_by(payback);
  const bool passes_coming_loans = !credit && (!is_left_over || passing != Passing::nothing);
  const auto take = [&](Loan loan, const LoanStanding& owed) {
    const std::optional<Payable> due = payable_on(loan, owed, payback.step, passing, is_left_over);
    if (!due || (passes_coming_loans && is_yet_to_be_paid_out(loan, payback, owed.day, draft)))
      return true;
    const bool is_past_principal =
        payback.amount > Amount{} && left.principal == Amount{} && due->principal != Charge{};
    const Parts paid{take_from(left.fees, due->fee), take_from(left.interest, due->interest),
                     take_from(left.principal, due->principal)};
    if (shares.empty() || paid != Parts{}) {
      shares.emplace_back(std::move(loan),
                          Instalment{payback.step, payback.ref, owed.day, paid, now_ms});
    }
    return left != Parts{} && !is_past_principal;
  };
  in_turn(payback, left.fees + left.interest > Amount{}, draft, take);
  const bool is_to_be_reversed = credit && !has_its_credit(payback, draft);
  for (auto& [loan, instalment] : shares) {
    instalment.paid.fees += std::exchange(left.fees, {});
    instalment.paid.interest += std::exchange(left.interest, {});
    if (!credit) continue;
    instalment.paid = parts_of_credit(*credit, instalment.paid.principal);
    // Until its reversal it must save no interest, since a wire may be split meanwhile.
    instalment.value_date =
        is_to_be_reversed ? date_at(now_ms, loan.offset()) : loan.last_paid_on();
  }
  std::erase_if(shares, [](const auto& share) { return share.second.paid == Parts{}; });
  return shares;
}

void LoanBook::in_turn(const Posting& payback, bool pays_charges, const Draft& draft,
                       absl::FunctionRef<bool(Loan, const LoanStanding&)> visit) const {
  const Details details = unpack_details(payback.details).value();
  const auto goes_on_after = [&](const Place& id) {
    if (payback.step.position < id.position || draft.passed_over.contains(id)) return true;
    const bool is_named = details.names(id);
    if (!is_named && draft.settled.contains(id)) return true;
    auto loan = drafted(payback.account, id, draft);
    if (!loan || loan->cancelled_ms || payback.step < loan->step) return true;
    if (draft.changes.contains(id) && !is_named) {
      // The lists still have a loan that the draft has paid off.
      const LoanStanding last = final_standing(*loan);
      if (last.outstanding == Amount{} && !(pays_charges && owes_only_charges(last))) return true;
    }
    // Instalments with a later value date count too, so that nothing is paid twice.
    const uint64_t time_ms = late_on(value_date_of(payback, loan->offset()), loan->offset());
    const auto owed =
        standing_of(*loan, {.unix_time_ms = time_ms, .extended_before = payback.step});
    return !owed || visit(std::move(*loan), *owed);
  };
  const auto goes_on_unnamed = [&](const Place& id) {
    return details.names(id) || goes_on_after(id);
  };
  auto new_loan = draft.new_loans.begin();
  const auto goes_on_in_turn = [&](const LoanTurn& turn) {
    for (; new_loan != draft.new_loans.end() && *new_loan < turn; ++new_loan) {
      if (!goes_on_unnamed(new_loan->id())) return false;
    }
    return goes_on_unnamed(turn.id());
  };
  if (!std::ranges::all_of(details.named_loans(), goes_on_after)) return;

  const auto [is_lent, other] = payback.account;
  wallet::KeyRange rest = keys_of(is_lent, other);
  const auto next_charged = [&]() -> std::optional<LoanTurn> {
    const auto turns = owing_only_charges(rest, 1);
    if (!turns || turns->empty()) return std::nullopt;
    rest.pass(charged_key(payback.account, turns->front()));
    return turns->front();
  };
  std::optional<LoanTurn> charged = pays_charges ? next_charged() : std::nullopt;
  for (const auto& line : open_.of_lines(is_lent, other)) {
    for (const auto& [turn, brief] : line.second) {
      for (; charged && *charged < turn; charged = next_charged()) {
        if (!goes_on_in_turn(*charged)) return;
      }
      if (!goes_on_in_turn(turn)) return;
    }
  }
  while (charged && goes_on_in_turn(*charged)) charged = next_charged();
  while (!charged && new_loan != draft.new_loans.end() && goes_on_unnamed(new_loan->id()))
    ++new_loan;
}

}  // namespace pledger::pool
