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

// Enters a draw and its payment as one, singly or as a row of a file.
inline void enter_pair(TestParty& party, const std::vector<Order>& both,
                       wallet::FileId file = wallet::kNoFile) {
  Order pair = both.at(1);
  pair.is_pair = true;
  pair.clerk = both[0].clerk;
  pair.needs_approval |= both[0].needs_approval;
  EXPECT_TRUE(file != wallet::kNoFile ? party->enter_file({pair}, {}, {}, file)
                                      : party->enter(pair, {}));
}

inline Order answer(Operation operation, const Payment& payment) {
  Order order = wallet::order_of(answer_to(payment, operation), "bea");
  order.try_again = true;
  return order;
}

}  // namespace pledger::pool
