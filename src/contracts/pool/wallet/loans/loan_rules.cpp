// Which requests about loans may be entered. The books pass over one that fits nothing, so without
// these checks it would commit and do nothing.
#include "contracts/pool/rules/batch.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/loans/lending.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::pool {
namespace {

// A payback's wire has arrived, but a payout's may leave after the weekend. Anything further off
// is a slip of the finger. Today is the latest day that it is anywhere, since a request that has
// passed must go on passing whatever becomes of its line's terms. A new one is also held against
// the line's own calendar, and in its turn against those of its loans.
Result<> check_value_date(Operation operation, Date value_date, uint64_t now_ms, bool is_for_later,
                          bool may_be_old) {
  const int most_days_back = is_for_later ? 367 : 397;
  const Date today = date_at(now_ms, {UtcOffset::kMostMinutes});
  if (today - value_date > most_days_back && !may_be_old) {
    return fail("bad_request", "the value date is more than a year ago");
  }
  if (operation == Operation::pay && value_date > today) {
    return fail("bad_request", "a payback's value date cannot be in the future");
  }
  if (value_date - today > kMostDaysAhead) {
    return fail("bad_request", "the value date is more than a week ahead");
  }
  return {};
}

Result<> check_wire(const notes::Registry& registry, const LedgerRequest& wire) {
  if (registry.find(*wire.to)->role == notes::Role::bank) {
    return fail("bad_request", "only a payback to an exporter takes `wired`");
  }
  if (wire == as_wire(wire)) return {};
  return fail(
      "bad_request",
      "give `wired` with at most a loan and a value date, or else the amount, interest and fees");
}

Result<> check_servicing(const LedgerRequest& payback, const Details& details) {
  if (details.holds_surplus && details.cause != Cause::wire)
    return fail("bad_request", "only a wire can hold a surplus");
  if (is_waiver(details.cause) && !details.loan)
    return fail("bad_request", "a waiver names its `loan` or its `invoice`");
  if (details.cause == Cause::wired_back && details.loan)
    return fail("bad_request", "what is wired back pays no loan, so name none");
  if (fits_a_scan_row(longest_form_of(without_shares(payback)))) return {};
  return fail("bad_request",
              "this payback is too long for one transaction; give it a shorter reference, or name "
              "fewer loans");
}

Result<Payment> payment_by(const LineBook& lines, const Place& id, MemberId borrower) {
  Result<Payment> payment = received_payment(lines, to_string(id));
  if (!payment || payment->line.borrower == borrower) return payment;
  return fail("bad_counterparty", to_string(id) + " came from another member");
}

// One that is undecided may have been accepted by the request's turn, in which the judge decides.
Result<Payment> possible_loan(const LineBook& lines, const Place& id, MemberId borrower) {
  Result<Payment> payment = payment_by(lines, id, borrower);
  if (!payment || payment->is_open() || payment->before(0).status == PaymentStatus::accepted)
    return payment;
  return fail("conflict", to_string(id) + " is no loan, since it is " +
                              std::string(to_string(payment->status)));
}

Result<> check_extension(const LineBook& lines, MemberId borrower, const Details& details) {
  const Result<Payment> payment = possible_loan(lines, *details.loan, borrower);
  PLEDGER_TRY(payment);
  const std::optional<Date> agreed = unpack_details(payment->details).value().due;
  if (!agreed) return fail("conflict", "this loan has no due date to extend");
  if (details.due >= agreed) return {};
  return fail("conflict", "the loan cannot fall due before the agreed " + to_string(*agreed));
}

Result<> check_has_terms(const LineBook& lines, const Place& id, MemberId borrower) {
  const Result<Payment> payment = possible_loan(lines, id, borrower);
  PLEDGER_TRY(payment);
  if (unpack_details(payment->details).value().terms) return {};
  return fail("conflict", "this loan has no rate to change, since its line had no terms");
}

Result<> check_cancellation(const LineBook& lines, const LedgerRequest& request) {
  const auto payment = possible_loan(lines, parse_place(request.ref).value(), *request.to);
  PLEDGER_TRY(payment);
  if (payment->predates_lines()) {
    return fail("conflict", request.ref + " is from before format 2, and has no acceptance");
  }
  if (request.amount == payment->amount) return {};
  return fail("bad_amount", request.ref + " is a payment of " + to_string(payment->amount));
}

Result<> check_reversal(const LineBook& lines, const LedgerRequest& request, const Place& id) {
  const auto payback = lines.postings().find_payback({true, *request.to}, id.position, request.ref);
  PLEDGER_TRY(payback);
  if (!*payback || (*payback)->id != id) {
    return fail("not_found", "this member has had no payback with this reference");
  }
  if (request.amount != (*payback)->amount)
    return fail("bad_amount", "a reversal is for the whole " + to_string((*payback)->amount));
  const Amount held = surplus_held_by(**payback);
  if (unpack_details(request.details).value().surplus == held) return {};
  return fail("bad_request", "this payback left a surplus of " + to_string(held));
}

Result<> check_write_back(const wallet::Host& host, const LedgerRequest& request) {
  const auto found = host.find_record(to_wallet(Operation::write_off), request.ref);
  PLEDGER_TRY(found);
  if (!*found || (*found)->state().outcome != wallet::Outcome::committed ||
      (*found)->request().to != request.to || (*found)->request().ref != request.ref) {
    return fail("not_found", "this member's line has had no write-off with this reference");
  }
  if (request.amount == (*found)->request().amount) return {};
  return fail("bad_amount",
              "a write-back is for the whole " + to_string((*found)->request().amount));
}

Result<> check_refund(const LineBook& lines, const LedgerRequest& request) {
  const auto found = lines.reversals().find(parse_place(request.ref).value());
  if (found == lines.reversals().end() || found->second.line.lender != request.to) {
    return fail("not_found", "this bank has reversed no payback " + request.ref);
  }
  if (request.amount == found->second.amount) return {};
  return fail("bad_amount", "a refund is for the whole " + to_string(found->second.amount));
}

}  // namespace

Result<> Lending::check(const wallet::SealView& head, const LedgerRequest& request,
                        bool is_for_later) const {
  PLEDGER_TRY(check_format_holds(state_of(head)->format(), request));
  const Details details = unpack_details(request.details).value();
  if (is_wire(request)) PLEDGER_TRY(check_wire(head.registry(), request));
  if (request.operation == Operation::pay && details.needs_format4())
    PLEDGER_TRY(check_servicing(request, details));
  if (details.value_date || is_wire(request)) PLEDGER_TRY(host_.clock().check_is_sure());
  if (details.is_opening && !details.value_date)
    return fail("bad_request", "an opening needs the value date from which its interest is unpaid");
  if (details.value_date) {
    const bool may_be_old =
        details.is_opening || (request.operation == Operation::reprice && details.loan);
    PLEDGER_TRY(check_value_date(request.operation, *details.value_date, now_ms(), is_for_later,
                                 may_be_old));
  }
  switch (request.operation) {
    case Operation::extend:
      return check_extension(lines_, *request.to, details);
    case Operation::reprice:
      return details.loan ? check_has_terms(lines_, *details.loan, *request.to) : Result<>();
    case Operation::reverse:
      return check_reversal(lines_, request, *details.payback);
    case Operation::cancel:
      return check_cancellation(lines_, request);
    case Operation::write_back:
      return check_write_back(host_, request);
    case Operation::refund:
      return check_refund(lines_, request);
    default:
      for (const Place& id : details.named_loans())
        PLEDGER_TRY(payment_by(lines_, id, *request.to));
      return {};
  }
}

// A correction has the reference of what it corrects.
std::optional<wallet::Undoing> Lending::undoing_of(const LedgerRequest& request) const {
  if (!request.to || host_.follower().self()->role != notes::Role::bank) return std::nullopt;
  const auto is_undone = [&](Operation mistake, Operation correction) {
    if (request.operation != mistake) return false;
    const auto record = host_.find_record(to_wallet(correction), request.ref).value_or(nullptr);
    return record && record->state().outcome == wallet::Outcome::committed;
  };
  if (!lines_.reversals().empty() && is_undone(Operation::pay, Operation::reverse)) {
    return wallet::Undoing{"reversed",
                           "This payback was reversed. Book it afresh under a new reference."};
  }
  if (is_undone(Operation::accept, Operation::cancel)) {
    return wallet::Undoing{"cancelled", "This acceptance was cancelled."};
  }
  if (is_undone(Operation::write_off, Operation::write_back)) {
    return wallet::Undoing{"written_back", "This write-off was undone."};
  }
  return std::nullopt;
}

}  // namespace pledger::pool
