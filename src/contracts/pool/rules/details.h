// What a request says about loans, beside its reference and amount. All of it is content, and no
// part of the request's key.
#pragma once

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
  bool operator==(const Details&) const = default;

  enum Field : uint8_t {
    has_due = 1,
    has_value_date = 2,
    has_loan = 4,
    has_payback = 8,
    has_interest = 16,
    has_fees = 32,
    has_terms = 64,
    has_wired = 128,
  };
  uint8_t fields() const;
};

// Requests hold their details packed, as stores, receipts and the boxes of format 3 do. So this
// packing must never change, and a later field goes behind it. Details with no field take no bytes.
Bytes pack(const Details& details);
// Gives nothing unless the bytes are exactly what `pack` makes of some details that are in range.
std::optional<Details> unpack_details(ByteView bytes);
// From a box of format 3, in which details with no field are one zero.
Details read_details(notes::Unpacker& in);

}  // namespace pledger::pool
