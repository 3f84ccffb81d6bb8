// What members ask of the pool, and the rules that need no cryptography.
#pragma once

#include <tuple>

#include "contracts/pool/rules/details.h"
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

enum class Operation : uint8_t {
  draw,
  repay,
  grant,
  release,
  pay,
  // A bank's answer to a payment or a release. The ref is the Place of what it answers.
  accept,
  return_payment,
  return_release,
  // What a bank decides about a counterparty's line. They move nothing.
  stop,
  resume,
  cut,
  write_off,
  // The rest need format 3.
  terms,
  extend,      // A loan's due date.
  reverse,     // A payback, whose ref it has. It moves nothing, and calls for a refund.
  cancel,      // An acceptance, whose ref it has. It sends the payment back.
  write_back,  // Undoes the write-off whose ref it has.
  refund,      // The borrower gives back a reversed payback's cash. The ref is the payback's Place.
  reprice,     // From format 4: a new rate for one open loan, or for all of a line's.
};
constexpr Operation last_value(Operation) { return Operation::reprice; }
// Format 4 has room for kinds of message that a later release may define. Any member may send one
// about a counterparty. It moves nothing, has no Place, and this release passes over it.
inline constexpr Operation kFirstNotice{32};
inline constexpr Operation kFirstUntoldNotice{48};  // These stay in the sender's own box.
inline constexpr Operation kLastNotice{63};
constexpr bool is_notice(Operation operation) {
  return operation >= kFirstNotice && operation <= kLastNotice;
}
std::string_view to_string(Operation operation);
// Fails with `bad_operation`.
Result<Operation> parse_operation(std::string_view text);

constexpr bool has_counterparty(Operation operation) {
  return operation != Operation::draw && operation != Operation::repay;
}
constexpr bool has_amount(Operation operation) {
  using enum Operation;
  return operation != accept && operation != stop && operation != resume && operation != terms &&
         operation != extend && operation != reprice;
}
constexpr bool is_correction(Operation operation) {
  return (operation >= Operation::extend && operation <= Operation::write_back) ||
         operation == Operation::reprice;
}
constexpr bool is_answer(Operation operation) {
  return operation >= Operation::accept && operation <= Operation::return_release;
}
constexpr bool answers_a_payment(Operation operation) {
  return operation == Operation::accept || operation == Operation::return_payment;
}

// Its reference is the id of a payment.
constexpr bool names_a_payment(Operation operation) {
  return answers_a_payment(operation) || operation == Operation::cancel;
}

// Its reference is the id of a payment, a release or a payback.
constexpr bool names_a_place(Operation operation) {
  return is_answer(operation) || operation == Operation::cancel || operation == Operation::refund;
}

// A request as the relation checks it and a transaction records it.
struct LedgerRequest {
  Operation operation{};
  std::string ref;             // As notes::normalise_ref gives it.
  Amount amount;               // Zero unless has_amount.
  std::optional<MemberId> to;  // If has_counterparty.
  uint16_t round = 0;          // Raised only to try again after one that did not commit.
  Bytes details{};             // Packed Details.
  bool operator==(const LedgerRequest&) const = default;

  // Whether only a ledger of format 3 can hold it.
  bool is_about_loans() const { return operation >= Operation::terms || !details.empty(); }

  // What its key comes from. Of all requests with one identity, only one ever gets an outcome.
  // Accepting and returning one payment are the same request in this sense.
  using Identity = std::tuple<Operation, std::string, uint16_t>;
  std::tuple<Operation, const std::string&, uint16_t> identity() const {
    return {is_answer(operation) ? Operation::accept : operation, ref, round};
  }
};

// Receipts and uploaded files hold encoded requests, which had no details at first. So details are
// encoded only if there are any, behind a byte that no operation has.
inline constexpr uint8_t kDetailsFollow = 0xFF;
void encode_any_details(auto& sink, const Bytes& details) {
  if (details.empty()) return;
  encode_to(sink, kDetailsFollow);
  encode_to(sink, details);
}
bool read_any_details(Decoder& in, Bytes& details);

void encode_custom(auto& sink, const LedgerRequest& request) {
  encode_any_details(sink, request.details);
  const auto add = [&](const auto&... fields) { (encode_to(sink, fields), ...); };
  add(request.operation, request.ref, request.amount, request.to, request.round);
}
bool read_custom(Decoder& in, LedgerRequest& request);

enum class Outcome : uint8_t {
  committed,
  // The reasons for a refusal. A retired bank counts as suspended.
  no_room,
  no_debt,
  no_cash,
  frozen,
  suspended,
  // The party's own approver said no, or its clerk took the request back.
  rejected,
  withdrawn,
  // From format 4. The wallet took it back, since it could not keep its place in the order.
  overtaken,
};
constexpr Outcome last_value(Outcome) { return Outcome::overtaken; }
std::string_view to_string(Outcome outcome);

struct Decision {
  LedgerRequest request;
  Outcome outcome{};
  bool operator==(const Decision&) const = default;
};

// In a test genesis: a limit that a bank granted before the start.
struct OpeningLine {
  MemberId lender = 0;
  MemberId borrower = 0;
  Amount limit;
  bool operator==(const OpeningLine&) const = default;
};

// Whether the counterparty gets to read it. A borrower is not told of a write-off.
inline bool is_addressed(const Decision& decision) {
  const Operation operation = decision.request.operation;
  return decision.outcome == Outcome::committed && has_counterparty(operation) &&
         operation != Operation::write_off && operation != Operation::write_back &&
         operation < kFirstUntoldNotice;
}

// Whether `sender` could ever make this request. Fails with `bad_amount`, `bad_ref`,
// `bad_counterparty`, `bad_request` or `not_allowed`; such a request cannot be proved, not even as
// a refusal.
Result<> check_request(const notes::Registry& registry, MemberId sender,
                       const LedgerRequest& request);
// The same, with the record of `request.to`, or null.
Result<> check_request(const notes::Member& sender, const notes::Member* receiver,
                       const LedgerRequest& request);

// All that the relation checks of a message in format 4. It never looks at the details.
Result<> check_head(const notes::Member& sender, const notes::Member* receiver,
                    const LedgerRequest& request);
// What a message's body says, as packed Details that its kind may have. A field that the kind does
// not take is left out, and one that it needs is zero if it is missing. So whatever a sender
// writes, both sides read the same, and it is something that the sender could have sent honestly.
Bytes details_in_body(Operation operation, bool is_to_bank, ByteView body);

// Fails with `old_format` unless a ledger of this format can hold requests about loans.
Result<> check_has_loans(ledger::Format format);
// Likewise, unless it can hold this request.
Result<> check_format_holds(ledger::Format format, const LedgerRequest& request);

// What a committed request adds to its sender's balances, and to its receiver's.
Balances change_for_sender(Operation operation, Amount amount);
Balances change_for_receiver(Operation operation, Amount amount);

// The most that a transaction with these decisions takes from its receiver's line, for its
// watermark. A reversal may take any amount, since its refund needs the borrower's cash. A stop or
// terms counts as a cent, since it bars only payments.
Amount most_cut_by(std::span<const Decision> decisions);

// Which of no_room, no_debt and no_cash stops the request, if any.
std::optional<Outcome> shortfall(const Balances& balances, Operation operation, Amount amount);

// Which of frozen and suspended stops the operation, if any.
std::optional<Outcome> bar(bool frozen, const notes::Member& sender, Operation operation);

}  // namespace pledger::pool
