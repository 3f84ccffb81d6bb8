// What a request says about loans, beside its reference and amount. All of it is content, and no
// part of the request's key.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "contracts/pool/rules/line_terms.h"
#include "contracts/pool/rules/place.h"
#include "notes/amount.h"
#include "notes/packing.h"

namespace pledger::pool {

// So that the longest payback fits the peer box.
inline constexpr notes::Amount kMaxCharge{9'999'999'999'999'999};
inline constexpr size_t kMaxDetailsBytes = 27;

// What a payback passes over on its way through the loans.
enum class Passing : uint8_t {
  nothing,
  newer_loans,  // Those that came after its day.
  credits_too,  // And whatever a loan's credit covers.
};

// What a wire pays, in the order in which it does.
struct Parts {
  notes::Amount fees;
  notes::Amount interest;
  notes::Amount principal;
  bool operator==(const Parts&) const = default;

  Parts operator+(const Parts& other) const {
    return {fees + other.fees, interest + other.interest, principal + other.principal};
  }
  Parts operator-() const { return {-fees, -interest, -principal}; }
  Parts operator-(const Parts& other) const { return *this + -other; }
  notes::Amount sum() const { return fees + interest + principal; }
  bool has_one_below_zero() const {
    return std::min({fees, interest, principal}) < notes::Amount{};
  }
};

// What a payback pays on one loan.
struct Share {
  Place loan;
  Parts paid;
  bool operator==(const Share&) const = default;
};

// Where the money of a payback comes from.
enum class Cause : uint8_t {
  wire,
  credit,      // What the bank holds of the borrower's earlier wires.
  wired_back,  // That credit too, but it pays no loan and goes back to the borrower.
  // Nobody pays these. The bank forgives a loan's fee, interest and principal in turn, or one part.
  waiver,
  interest_waiver,
  fee_waiver,
};
constexpr Cause last_value(Cause) { return Cause::fee_waiver; }
inline constexpr std::array kCauses{Cause::wire,   Cause::credit,          Cause::wired_back,
                                    Cause::waiver, Cause::interest_waiver, Cause::fee_waiver};
constexpr bool is_waiver(Cause cause) { return cause >= Cause::waiver; }
constexpr bool spends_the_lines_credit(Cause cause) {
  return cause == Cause::credit || cause == Cause::wired_back;
}

inline constexpr size_t kMostNamedLoans = 32;  // Of one payback, which has no more shares either.

struct Details {
  std::optional<Date> due;
  std::optional<Date> value_date;  // When the real money moved.
  std::optional<Place> loan;       // The id of its payment.
  std::optional<Place> payback;    // The one that is reversed.
  // What a payback's wire paid beside the principal. They move no cash in the pool.
  notes::Amount interest;
  notes::Amount fees;
  std::optional<LineTerms> terms;
  // The whole sum of a wire that has yet to be split. The ledger never has it: see wire.h.
  notes::Amount wired;
  // The bank's wallet sets it. It is packed in the two top bits of the loan's index, which no id
  // uses. So the ledger needs no new format, and to release 0.5 the payback names no known loan.
  Passing passing{};
  // Of a payment that its line had taken, or may have, in seals that a recovery lost. The payer's
  // wallet sets it. It is packed as the fourth value of those two bits.
  bool is_asked_again = false;
  // A payback's clerk named its loan by the invoice, so the loan must still owe something in its
  // turn. It is packed as the lowest bit of `wired`, and the ledger never has it either.
  bool is_by_invoice = false;

  // The rest need format 4.
  std::vector<Place> more_loans{};  // That a payback names after `loan`. No loan is named twice.
  // The bank's wallet sets them. The last one states no parts, and gets all that is left.
  std::vector<Share> shares{};
  Cause cause{};
  bool holds_surplus = false;    // Of a wire: what its loans do not take is the line's credit.
  notes::Amount surplus;         // The part of a payback's sum that pays no loan.
  std::optional<Rate> new_rate;  // Of a repricing, from its value date on.
  bool is_opening = false;       // Another system paid the loan out, so nobody wires it.
  // Of a reversal. So many positions before its payback, the ledger has the first of the paybacks
  // that were split on top of that one. The bank's wallet sets it.
  uint64_t overtaken_by = 0;
  bool operator==(const Details&) const = default;

  bool names(const Place& id) const {
    return id == loan || std::ranges::find(more_loans, id) != more_loans.end();
  }
  std::vector<Place> named_loans() const;

  enum Field : uint16_t {
    has_due = 1,
    has_value_date = 2,
    has_loan = 4,
    has_payback = 8,
    has_interest = 16,
    has_fees = 32,
    has_terms = 64,
    has_wired = 128,
    has_servicing = 256,  // Any of a payback's fields of format 4 but the next.
    has_surplus = 512,
    has_new_rate = 1'024,
    has_opening = 2'048,
    has_overtaken_by = 4'096,
  };
  unsigned fields() const;
  bool needs_format4() const { return fields() >= has_servicing; }
};

// Requests hold their details packed, as stores, receipts and the boxes of format 3 do. So this
// packing must never change. The fields of format 4 go behind it, as they are in a body. Details
// with no field take no bytes.
Bytes pack(const Details& details);
// Gives nothing unless the bytes are exactly what `pack` makes of some details that are in range.
std::optional<Details> unpack_details(ByteView bytes);
// From a box of format 3, in which details with no field are one zero.
Details read_details(notes::Unpacker& in);

}  // namespace pledger::pool
