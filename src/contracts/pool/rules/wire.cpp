#include "contracts/pool/rules/wire.h"

#include "contracts/pool/rules/credit.h"

namespace pledger::pool {
namespace {

// An order is compared with others before it is checked, so its details may be out of range.
Details payback_details(const LedgerRequest& request) {
  if (request.operation != Operation::pay) return {};
  return unpack_details(request.details).value_or(Details{});
}

LedgerRequest without_parts(LedgerRequest payback, bool is_to_be_split) {
  const Details details = payback_details(payback);
  payback.amount = whole_sum_of(payback);
  payback.details = pack({.value_date = details.value_date,
                          .loan = details.loan,
                          .wired = is_to_be_split ? payback.amount : Amount{},
                          .more_loans = details.more_loans,
                          .cause = details.cause,
                          .holds_surplus = details.holds_surplus});
  return payback;
}

bool is_backdated(const LedgerRequest& asked, const LedgerRequest& held) {
  std::optional<Details> details = unpack_details(held.details);
  if (!details || (!details->value_date && details->passing == Passing::nothing)) return false;
  details->value_date.reset();
  details->passing = Passing::nothing;
  if (!payback_details(asked).loan) details->loan.reset();
  return held.operation == asked.operation && held.to == asked.to && held.amount == asked.amount &&
         pack(*details) == asked.details;
}

// A wire that has been split has a charge, a value date, or at least the credits that it passes.
// Principal alone says that it passes over newer loans, if it has a value date, and no wire does.
bool may_have_been_wired(const LedgerRequest& held) {
  Details details = payback_details(held);
  if (details.passing == Passing::newer_loans) {
    details.passing = Passing::nothing;
    details.value_date.reset();
  }
  return details != Details{.loan = details.loan, .more_loans = details.more_loans};
}

}  // namespace

bool is_wire(const LedgerRequest& request) { return payback_details(request).wired != Amount{}; }

bool needs_completing(const LedgerRequest& request) {
  return is_wire(request) || payback_details(request).value_date || spends_a_credit(request);
}

Amount whole_sum_of(const LedgerRequest& request) {
  const Details details = payback_details(request);
  return request.amount + details.interest + details.fees + details.surplus;
}

Amount change_of_credit(Amount principal, const Details& details) {
  if (!spends_the_lines_credit(details.cause))
    return details.cause == Cause::wire ? details.surplus : Amount{};
  return -(principal + details.interest + details.fees + details.surplus);
}

LedgerRequest by_loan_id(LedgerRequest request) {
  if (request.details.empty() || (request.details.front() & Details::has_wired) == 0)
    return request;
  Details details = payback_details(request);
  if (std::exchange(details.is_by_invoice, false)) request.details = pack(details);
  return request;
}

LedgerRequest as_wire(LedgerRequest payback) { return without_parts(std::move(payback), true); }

LedgerRequest as_one_sum(LedgerRequest payback) { return without_parts(std::move(payback), false); }

LedgerRequest without_shares(LedgerRequest payback) {
  Details details = payback_details(payback);
  if (!std::exchange(details.shares, {}).empty()) payback.details = pack(details);
  return payback;
}

LedgerRequest longest_form_of(LedgerRequest payback) {
  Details details = payback_details(payback);
  if (details.wired != Amount{}) {
    details.interest = details.fees = std::exchange(details.wired, {});
    if (details.holds_surplus || details.cause == Cause::wired_back) details.surplus = details.fees;
  }
  details.value_date = kLastDate;
  details.passing = Passing::credits_too;
  if (!details.loan) details.loan = Place{uint64_t{1} << 48U};
  payback.details = pack(details);
  return payback;
}

Decision as_on_the_ledger(Decision decision) {
  if (!is_wire(decision.request)) return decision;
  Details details = payback_details(decision.request);
  details.wired = {};
  details.passing = Passing::credits_too;
  decision.request.details = pack(details);
  return decision;
}

Decision as_entered(Decision decision) {
  if (decision.outcome != Outcome::committed &&
      payback_details(decision.request).passing == Passing::credits_too) {
    const Decision wire{as_wire(decision.request), decision.outcome};
    if (as_on_the_ledger(wire) == decision) return wire;
  }
  return decision;
}

namespace {

bool is_completed_as(const LedgerRequest& asked, const LedgerRequest& held) {
  if (is_backdated(asked, held)) return true;
  if (asked.operation != Operation::pay || held.operation != asked.operation || held.to != asked.to)
    return false;
  if (held.amount == asked.amount && held.details == asked.details) return true;
  if (!needs_completing(asked)) return false;
  if (is_wire(asked) && !may_have_been_wired(held)) return false;
  const LedgerRequest same_form = is_wire(asked) ? as_wire(held) : held;
  const Details completed = payback_details(same_form);
  Details stated = payback_details(asked);
  if (!stated.value_date) stated.value_date = completed.value_date;
  if (!stated.loan) stated.loan = completed.loan;
  stated.passing = completed.passing;
  return asked.amount == same_form.amount && stated == completed;
}

}  // namespace

LedgerRequest as_overtaken_by(uint64_t positions, LedgerRequest reversal) {
  std::optional<Details> details = unpack_details(reversal.details);
  if (details && std::exchange(details->overtaken_by, positions) != positions)
    reversal.details = pack(*details);
  return reversal;
}

bool may_be_completed_as(const LedgerRequest& asked, const LedgerRequest& held) {
  if (asked.operation == Operation::reverse) {
    return held.operation == asked.operation && held.to == asked.to &&
           held.amount == asked.amount &&
           as_overtaken_by(0, held).details == as_overtaken_by(0, asked).details;
  }
  return is_completed_as(without_shares(asked), without_shares(held));
}

}  // namespace pledger::pool
