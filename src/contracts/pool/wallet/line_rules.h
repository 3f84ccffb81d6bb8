// Which requests a member's lines allow, and which they call for without a clerk.
#pragma once

#include "contracts/pool/wallet/judge/rules.h"
#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

// The request that accepts or returns a payment.
wallet::Request answer_to(const Payment& payment, Operation operation);

// The payment to this bank that has the id. Fails with `bad_ref` or `not_found`.
Result<Payment> received_payment(const LineBook& book, std::string_view id);

// Fails unless an answer restates something that this bank has to answer. An acceptance or a return
// that passes once always does, since it is its request key that stops a second one.
Result<> check_answer(const LineBook& book, const wallet::Request& request);

// The value of a counter of the judge's that is about a line or a payment.
Amount value_in(const LineBook& book, judging::Counter counter);

// Up to `most` returns, and the releases of cuts that the bank will keep. `held` covers them all.
std::vector<wallet::Request> unasked_requests(const LineBook& book, Balances held, size_t most);

}  // namespace pledger::pool
