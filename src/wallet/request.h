// What a clerk enters, and what becomes of it.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::wallet {

using notes::Amount;
using notes::MemberId;
using pool::Operation;

// A request is known by its operation and its normalised `ref`.
struct Order {
  Operation operation{};
  std::string ref;  // As the clerk typed it.
  Amount amount;
  std::optional<MemberId> to;  // For grant, release and pay.
  std::string clerk;
  // After a refusal, asks afresh under the same `ref`, with any amount. Otherwise it is ignored.
  bool try_again = false;
};

struct RequestState {
  pool::Request request;
  std::string clerk;        // Who entered it first. Empty if another copy of the wallet did.
  uint64_t entered_ms = 0;  // Unix time. For another copy's request, that of its seal.
  std::optional<pool::Outcome> outcome;  // None while it is pending. It never changes.
  ledger::Position position = 0;         // With an outcome: the receipt.
  bool operator==(const RequestState&) const = default;
};

// How an order relates to what the wallet knew.
enum class Novelty : uint8_t { fresh, repeat, conflict };

// For a conflict, `state` is of the request that holds the `ref`.
struct Answer {
  Novelty novelty{};
  RequestState state;

  bool is_conflict() const { return novelty == Novelty::conflict; }
  bool is_committed() const { return !is_conflict() && state.outcome == pool::Outcome::committed; }
};

}  // namespace pledger::wallet
