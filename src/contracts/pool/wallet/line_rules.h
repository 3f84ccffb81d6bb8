// Which requests a member's lines allow, and which they call for without a clerk.
#pragma once

#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

// The request that accepts or returns a payment.
wallet::Request answer_to(const Payment& payment, Operation operation);

// The payment to this bank that has the id. Fails with `bad_ref` or `not_found`.
Result<Payment> received_payment(const LineBook& book, std::string_view id);

// Fails unless an answer restates something that this bank has to answer. An acceptance or a return
// that passes once always does, since it is its request key that stops a second one.
Result<> check_answer(const LineBook& book, const wallet::Request& request);

// A draw counts only as half of a draw-and-pay, and `to` is then the bank.
constexpr bool must_fit_line(Operation operation) {
  using enum Operation;
  return operation == accept || operation == cut || operation == write_off || operation == draw;
}
// The refusal that the request has earned on the line as it stands.
std::optional<Outcome> refusal_on_line(const LineBook& book, const LedgerRequest& request);

// The part of the book's reserve that the request may take or, for an acceptance, sets free. A
// release's part changes with the cut, and all releases to that bank share it. The return of a
// release has none, since its room is set aside.
Balances reserved_for(const LineBook& book, const LedgerRequest& request);

// Up to `most` returns, and the releases of cuts that the bank will keep. `held` covers them all.
std::vector<wallet::Request> unasked_requests(const LineBook& book, Balances held, size_t most);

}  // namespace pledger::pool
