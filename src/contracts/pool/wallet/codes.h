// The pool's requests and outcomes as the wallet knows them. Both sides use the same numbers.
#pragma once

#include "contracts/pool/rules/reader.h"
#include "contracts/pool/rules/wire.h"
#include "wallet/history/history.h"
#include "wallet/requests/catalogue.h"

namespace pledger::pool {

inline constexpr std::string_view kNameOfPair = "draw-and-pay";

const wallet::Vocabulary& vocabulary();

constexpr wallet::Operation to_wallet(Operation operation) {
  return static_cast<wallet::Operation>(operation);
}
// The wallet keeps an overtaken request as one that wallet::kOvertaken has withdrawn.
constexpr wallet::Outcome to_wallet(Outcome outcome) {
  return static_cast<wallet::Outcome>(outcome == Outcome::overtaken ? Outcome::withdrawn : outcome);
}
inline wallet::Request to_wallet(const LedgerRequest& request) {
  return {to_wallet(request.operation),
          request.ref,
          request.amount,
          request.to,
          request.round,
          request.details};
}
inline wallet::Decision to_wallet(const Decision& decision) {
  return {to_wallet(as_entered(decision).request), to_wallet(decision.outcome)};
}

constexpr bool is_pools(wallet::Operation operation) {
  return operation <= to_wallet(last_value(Operation{}));
}
// Whether the entry belongs to the pool. An opening always does, since no other contract has them.
bool is_pools(const wallet::HistoryEntry& entry);
// The argument must be one of the pool's operations or outcomes.
constexpr Operation from_wallet(wallet::Operation operation) {
  return static_cast<Operation>(operation);
}
constexpr Outcome from_wallet(wallet::Outcome outcome) { return static_cast<Outcome>(outcome); }
inline LedgerRequest from_wallet(const wallet::Request& request) {
  // The wallet gives an acceptance the amount of its payment, for approvers and for history.
  const Operation operation = from_wallet(request.operation);
  const Amount amount = operation == Operation::accept ? Amount{} : request.amount;
  return by_loan_id({operation, request.ref, amount, request.to, request.round, request.details});
}
inline Decision from_wallet(const wallet::Decision& decision) {
  return as_on_the_ledger({from_wallet(decision.request), from_wallet(decision.outcome)});
}

// A transaction's lines of history. Both halves of a draw-and-pay have its outcome there.
std::vector<wallet::HistoryLine> lines_of(const Effects& effects);

}  // namespace pledger::pool
