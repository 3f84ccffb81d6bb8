// What a clerk enters, and what becomes of it, in any contract.
#pragma once

#include "notes/amount.h"
#include "notes/registry.h"

namespace pledger::wallet {

using notes::Amount;
using notes::MemberId;

// Each contract numbers its own operations, and the Catalogue knows their names.
enum class Operation : uint8_t {};
constexpr Operation last_value(Operation) { return Operation{255}; }

// Every other value is a contract's reason for a refusal.
enum class Outcome : uint8_t { committed = 0, rejected = 6, withdrawn = 7 };
constexpr Outcome last_value(Outcome) { return Outcome{255}; }

// A request is known by its operation and its `ref`.
struct Request {
  Operation operation{};
  std::string ref;  // As notes::normalise_ref gives it.
  Amount amount;
  std::optional<MemberId> to;
  uint16_t round = 0;  // Raised to try again after one that failed or was undone.
  Bytes details;       // Anything else, in the contract's own encoding.
  bool operator==(const Request&) const = default;
};

// Whether two requests under one reference say just the same. Where one may be the ledger's form of
// the other, use Catalogue::same_content.
inline bool same_content(const Request& one, const Request& other) {
  return one.operation == other.operation && one.amount == other.amount && one.to == other.to &&
         one.details == other.details;
}

struct Order {
  Operation operation{};
  std::string ref;  // As the clerk typed it.
  Amount amount;
  std::optional<MemberId> to;
  std::string clerk;
  // Asks afresh under the same `ref`, with any content, if Contract::takes_another_round.
  bool try_again = false;
  Bytes details;
  // If the order makes a new request, that request is held until a second clerk decides on it.
  bool needs_approval = false;
  std::optional<uint64_t> entered_ms;  // If it is not now.
  // For a request that was first entered elsewhere, and keeps the reference that it had there.
  bool has_exact_ref = false;
  // It also asks for the operation that this one follows, with the same reference and amount. If
  // such a request stands already, this one only waits for it.
  bool is_pair = false;

  Request request() const { return {operation, ref, amount, to, 0, details}; }
};

inline Order order_of(const Request& request, std::string clerk) {
  return {request.operation, request.ref, request.amount, request.to,
          std::move(clerk),  false,       request.details};
}

// Stands for the clerk of a request that this wallet, perhaps before a restore, or another may have
// got through. No clerk can have this name.
inline constexpr const char* kUnknownClerk = "(unknown)";

// Stands for who withdrew a request that could not commit any more, once a later one of its clerk
// or file had. Nobody said no to it, so it should be tried again. No clerk can have this name.
inline constexpr const char* kOvertaken = "(overtaken)";

struct RequestState {
  Request request;
  std::string clerk;               // Who entered it first. Empty if another copy of the wallet did.
  uint64_t entered_ms = 0;         // By this machine's calendar, or another copy's seal.
  std::optional<Outcome> outcome;  // None until the ledger has given one. It never changes.
  ledger::Position position = 0;   // With an outcome: the receipt.
  bool is_held = false;            // It awaits approval.
  std::string approver;
  std::string declined_by;  // Who rejected or withdrew it.
  bool operator==(const RequestState&) const = default;
};

// Why a request that committed does not serve its purpose, such as a payment that was sent back.
struct Undoing {
  std::string_view code;
  std::string message;  // A sentence for the clerk.
  // Whether nothing is left of its effect, so that another round cannot double it.
  bool may_try_again = false;
};

// One of the member's own requests, with the outcome that the ledger holds.
struct Decision {
  Request request;
  Outcome outcome{};
  bool operator==(const Decision&) const = default;
};

// How an order relates to what the wallet knew.
enum class Novelty : uint8_t { fresh, repeat, conflict };

// For a conflict, `state` is of the request that holds the `ref`.
struct Answer {
  Novelty novelty{};
  RequestState state;

  bool is_conflict() const { return novelty == Novelty::conflict; }
  bool is_committed() const { return !is_conflict() && state.outcome == Outcome::committed; }
};

}  // namespace pledger::wallet
