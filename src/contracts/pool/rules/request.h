// What members ask of the pool, and the rules that need no cryptography.
#pragma once

#include <tuple>

#include "notes/note.h"
#include "notes/ref.h"

namespace pledger::pool {

using notes::Amount;
using notes::MemberId;

// What a note, or a member, holds.
struct Balances {
  Amount room;   // Unused limit.
  Amount drawn;  // Debt to the pool.
  Amount cash;   // A claim on the pool.

  static Balances of(const notes::Values& values) { return {values[0], values[1], values[2]}; }
  notes::Values values() const { return {room, drawn, cash}; }
  Amount limit() const { return room + drawn; }

  bool operator==(const Balances&) const = default;
  Balances operator+(const Balances& other) const {
    return {room + other.room, drawn + other.drawn, cash + other.cash};
  }
  Balances operator-(const Balances& other) const {
    return {room - other.room, drawn - other.drawn, cash - other.cash};
  }
  Balances& operator+=(const Balances& other) { return *this = *this + other; }
  Balances& operator-=(const Balances& other) { return *this = *this - other; }
};

inline Balances balances_of(const notes::Note& note) { return Balances::of(note.content.values); }
inline Balances balances_of(const notes::Note& note, uint16_t piece) {
  return Balances::of(notes::piece_values(note.content, piece));
}

enum class Operation : uint8_t { draw, repay, grant, release, pay };
constexpr Operation last_value(Operation) { return Operation::pay; }
std::string_view to_string(Operation operation);
Result<Operation> parse_operation(std::string_view text);  // Fails with `bad_operation`.
constexpr bool has_counterparty(Operation operation) {
  return operation != Operation::draw && operation != Operation::repay;
}

struct Request {
  Operation operation{};
  std::string ref;  // As notes::normalise_ref gives it.
  Amount amount;
  std::optional<MemberId> to;  // For grant, release and pay.
  uint16_t round = 0;          // Raised only to try again after a refusal.
  bool operator==(const Request&) const = default;

  // What its marker comes from. Of all requests with one identity, only one ever gets an outcome.
  using Identity = std::tuple<Operation, std::string, uint16_t>;
  auto identity() const { return std::tie(operation, ref, round); }
};

// Committed, or the reason for a refusal.
enum class Outcome : uint8_t {
  committed,
  no_room,
  no_debt,
  no_cash,
  frozen,
  suspended,
  rejected,
  withdrawn
};
constexpr Outcome last_value(Outcome) { return Outcome::withdrawn; }
std::string_view to_string(Outcome outcome);

struct Decision {
  Request request;
  Outcome outcome{};
  bool operator==(const Decision&) const = default;
};

// Whether `sender` could ever make this request. Fails with `bad_amount`, `bad_ref`,
// `bad_counterparty` or `not_allowed`; such a request cannot be proved, not even as a refusal.
Result<> check_request(const notes::Registry& registry, MemberId sender, const Request& request);
// The same, with the record of `request.to`, or null.
Result<> check_request(const notes::Member& sender, const notes::Member* receiver,
                       const Request& request);

// What a committed request adds to its sender's balances, and to its receiver's.
Balances change_for_sender(Operation operation, Amount amount);
Balances change_for_receiver(Operation operation, Amount amount);

// Which of no_room, no_debt and no_cash stops the request, if any.
std::optional<Outcome> shortfall(const Balances& balances, Operation operation, Amount amount);

// Which of frozen and suspended stops the operation, if any.
std::optional<Outcome> bar(bool frozen, const notes::Member& sender, Operation operation);

}  // namespace pledger::pool
