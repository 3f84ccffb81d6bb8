// For the tests of lines: a party's book, and a bank's orders.
#pragma once

#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {

inline const LineBook& book_of(TestParty& party) { return party->contract<Engine>().book(); }

// The oldest first.
inline std::vector<Payment> payments_of(TestParty& party, bool is_received) {
  std::vector<Payment> all = book_of(party).payments().list({is_received}, {}, 100'000).value();
  std::ranges::reverse(all);
  return all;
}

inline Order answer(Operation operation, const Payment& payment) {
  Order order = wallet::order_of(answer_to(payment, operation), "bea");
  order.try_again = true;
  return order;
}

}  // namespace pledger::pool
