// How a transaction holds a draw-and-pay: as a draw, and right after it a payment of the same
// reference and amount. The relation knows nothing of that, since a transaction is atomic anyway.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

inline bool could_be_halves(const LedgerRequest& draw, const LedgerRequest& pay) {
  return draw.operation == Operation::draw && pay.operation == Operation::pay &&
         draw.amount == pay.amount && draw.ref == pay.ref;
}

// The draw carries the reason for a failure, since no payment can be called frozen or suspended.
constexpr Outcome outcome_of_payment(Outcome of_pair) {
  return of_pair == Outcome::committed || of_pair == Outcome::rejected ? of_pair
                                                                       : Outcome::withdrawn;
}

inline bool are_halves(const Decision& draw, const Decision& pay) {
  return could_be_halves(draw.request, pay.request) &&
         pay.outcome == outcome_of_payment(draw.outcome);
}

// `pair` has the payment, with the outcome of both.
inline std::pair<Decision, Decision> halves_of(const Decision& pair, uint16_t round_of_draw) {
  const LedgerRequest& pay = pair.request;
  return {{{Operation::draw, pay.ref, pay.amount, std::nullopt, round_of_draw}, pair.outcome},
          {pay, outcome_of_payment(pair.outcome)}};
}

}  // namespace pledger::pool
