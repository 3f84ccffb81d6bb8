#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

wallet::Request return_of(const LineBook::Excess& excess) {
  return {to_wallet(Operation::return_release), to_string(excess.place), excess.amount,
          excess.borrower};
}

}  // namespace

wallet::Request answer_to(const Payment& payment, Operation operation) {
  return {to_wallet(operation), to_string(payment.place), payment.amount, payment.line.borrower};
}

Result<Payment> received_payment(const LineBook& book, std::string_view id) {
  const std::optional<Place> place = parse_place(id);
  if (!place) return fail("bad_ref", "name the payment by its id, such as P1042-0");
  const auto payment = book.payments().find(*place);
  PLEDGER_TRY(payment);
  if (*payment && (*payment)->is_received) return **payment;
  return fail("not_found", "this party has received no payment " + std::string(id));
}

Result<> check_answer(const LineBook& book, const wallet::Request& request) {
  if (request.operation == to_wallet(Operation::return_release)) {
    const auto due = book.room_to_return().find(parse_place(request.ref).value().position);
    if (due != book.room_to_return().end() && return_of(due->second) == request) return {};
    return fail("not_allowed", "the wallet itself returns the room that is released beyond a line");
  }
  const Result<Payment> payment = received_payment(book, request.ref);
  PLEDGER_TRY(payment);
  if (payment->predates_lines()) {
    return fail("conflict", request.ref + " is from before the upgrade, and counts as accepted");
  }
  if (request.to != payment->line.borrower) {
    return fail("bad_counterparty", request.ref + " came from another member");
  }
  if (request.amount == payment->amount) return {};
  return fail("bad_amount", request.ref + " is a payment of " + to_string(payment->amount));
}

Amount value_in(const LineBook& book, judging::Counter counter) {
  using judging::Counter;
  if (counter.kind == Counter::acceptable) {
    const auto& open = book.payments().open();
    const auto found = open.find(judging::place_numbered(counter.of));
    const bool awaits = found != open.end() && found->second.status == PaymentStatus::awaiting;
    return awaits ? found->second.amount : Amount{};
  }
  if (counter.kind == Counter::is_loan)
    return {book.payments().was_accepted(judging::place_numbered(counter.of)) ? 1 : 0};
  if (counter.kind == Counter::is_written_off) {
    const Place loan = judging::place_numbered(counter.of);
    const auto payment = book.payments().find(loan).value_or(std::nullopt);
    return {payment && book.line(payment->line).has_written_off(loan) ? 1 : 0};
  }
  const auto other = MemberId(counter.of);
  const CreditLine line =
      counter.kind <= Counter::available ? book.borrowed_from(other) : book.lent_to(other);
  switch (counter.kind) {
    case Counter::limit:
      return line.limit;
    case Counter::called_back:
      return line.cut;
    case Counter::available:
    case Counter::unused:
      return line.limit - line.cut - line.paid_out - line.awaiting;
    case Counter::cuttable:
      return line.limit - line.cut;
    case Counter::paid_out:
      return line.paid_out;
    case Counter::exposure:
      return line.paid_out - line.written_off;
    case Counter::credit:
      return line.credit.value;
    default:
      PLEDGER_CHECK(counter.kind >= Counter::unstopped && counter.kind <= Counter::unmended);
      return {1};
  }
}

std::vector<wallet::Request> unasked_requests(const LineBook& book, Balances held, size_t most) {
  std::vector<wallet::Request> requests;
  const auto add_if_covered = [&](wallet::Request request) {
    const Operation operation = from_wallet(request.operation);
    if (shortfall(held, operation, request.amount)) return;
    held += change_for_sender(operation, request.amount);
    requests.push_back(std::move(request));
  };
  for (const auto& [position, excess] : book.room_to_return()) {
    if (requests.size() < most) add_if_covered(return_of(excess));
  }
  for (const Place& place : book.payments_to_return()) {
    if (requests.size() == most) break;
    add_if_covered(answer_to(book.payments().open().at(place), Operation::return_payment));
  }
  // A part of a cut would tell the bank how much room is left, and so what is drawn.
  for (const LineId& id : book.cut_lines()) {
    const CreditLine line = book.line(id);
    if (line.cut > line.releasable()) continue;
    add_if_covered({to_wallet(Operation::release), line.ref_of_due_release(), line.cut, id.lender});
  }
  return requests;
}

}  // namespace pledger::pool
