// The outcome that a request gets from the member's balances and lines. Each operation has its
// rule here, and nothing else in the judge knows one from another.
#pragma once

#include <absl/functional/function_ref.h>

#include "contracts/pool/rules/serial.h"
#include "contracts/pool/wallet/judge/stake.h"

namespace pledger::pool::judging {

// The ledger has one operation for all of these.
enum class PayKind : uint8_t {
  plain,
  with_draw,  // A draw-and-pay.
  again,      // One whose reference has a standing draw. It draws only if that cash is gone.
  // Paybacks that are completed in their turn, from the loans as they then stand.
  in_turn,
  alone,  // From format 4, one that states no shares. Nothing else may book loans meanwhile.
  unfit,  // Those loans do not take it. A correction can be so too.
};

enum class Share : uint8_t { none, part, all };

// In a result: a pair that is tried again draws afresh.
inline constexpr uint8_t kRedraws = 0x40;

struct Verdict {
  std::optional<Outcome> outcome = Outcome::committed;  // None if only a seal can tell.
  Share comes_back{};  // Of a payment or a release that commits, since its line does not take it.
  Stakes stakes;
  // Whether it must also hold of all that a quorum had committed when the request came.
  bool needs_confirming = false;
  bool redraws = false;

  // What its clerk gets, as Admission::only_as keeps that.
  uint8_t result() const {
    if (!outcome) return UINT8_MAX;
    return (redraws ? kRedraws : 0U) | uint8_t(comes_back) << 4U | uint8_t(*outcome);
  }
};

// Added to Admission::only_as once a transaction has left with that result.
inline constexpr uint8_t kWasSent = 0x80;

inline Outcome outcome_in(uint8_t result) { return Outcome(result & 0xFU); }

// Whether a freeze or a suspension refuses the request. Such a refusal cannot be given again once
// that has ended. See Judge::keep_bars.
inline bool is_barred(uint8_t result) {
  return outcome_in(result) == Outcome::frozen || outcome_in(result) == Outcome::suspended;
}

// Whether the request commits, and its line takes all of it.
inline bool succeeds(uint8_t result) { return result == 0 || result == kRedraws; }

using Values = absl::FunctionRef<Cents(Counter)>;

Verdict verdict_on(const LedgerRequest& request, PayKind kind, Values values);

// Whether another copy's request could count as having taken its balance first, however late that
// is entered: by taking its line as well, or by paying again with the cash that it repays.
bool can_be_forestalled(const LedgerRequest& request, PayKind kind, Values values);

// Whether it changes the loans of its counterparty, which are booked in the ledger's order.
bool books_loans(const LedgerRequest& request, Values values);

// Two of these leave the same loans in either order. Between banks an acceptance may be set off.
bool only_opens_a_loan(const LedgerRequest& request, Values values);

// Whether its transaction takes the line's next Serial. No loan is the cause of a refused
// acceptance.
inline bool needs_serial(const LedgerRequest& request, Outcome outcome, Values values) {
  if (request.operation == Operation::accept && outcome != Outcome::committed) return false;
  return books_loans(request, values) && values({Counter::is_bank, request.to.value()}) == 0;
}

// Of the requests that need a serial, whether this one books the same in any order with its like.
inline bool commutes(const LedgerRequest& request, PayKind kind, Outcome outcome) {
  return outcome == Outcome::committed &&
         (request.operation == Operation::accept ||
          (request.operation == Operation::pay && kind < PayKind::alone));
}
inline Counter chain_of(MemberId borrower, uint64_t chain) {
  return {Counter::window, borrower * kWindowChains + chain};
}

// The borrower, if the last such request on a line decides how it stands.
std::optional<MemberId> line_switched_by(const LedgerRequest& request);

// How such a request keeps the last word over an earlier one on its line that is not admitted yet.
// An acceptance waits for a stop too, since that may be held up behind another request.
enum class Precedence : uint8_t { either_order, waits, withdraws_it };
Precedence precedence_of(const LedgerRequest& later, const LedgerRequest& earlier);

// The value of Counter::standing, for what bars a draw.
Cents standing_under(std::optional<Outcome> bar);

// The value of Counter::is_open, for a line that takes no later due date.
inline Cents open_through(Date due) { return 1 + due.days; }

// Counter::of for a payment, and back.
inline uint64_t number_of(const Place& place) { return place.position << 8U | place.index; }
inline Place place_numbered(uint64_t number) { return {number >> 8U, uint8_t(number)}; }
// Counter::of for a reference.
inline uint64_t number_of(std::string_view ref) { return std::hash<std::string_view>{}(ref); }

}  // namespace pledger::pool::judging
