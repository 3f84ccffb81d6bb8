// What one bank has lent to one borrower. Both work it out from the requests between them, in the
// ledger's order, so they agree, and so do all copies of either's wallet.
#pragma once

#include <algorithm>

#include "base/growing_row.h"
#include "contracts/pool/rules/place.h"
#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Whether the operation turns a line off or on.
constexpr bool is_switch(Operation operation) {
  return operation == Operation::stop || operation == Operation::resume;
}

struct LineId {
  MemberId lender = 0;
  MemberId borrower = 0;
  auto operator<=>(const LineId&) const = default;
};

// Release 0.6 saved lines in the middle of other rows. So a later field is encoded only if it has a
// value, behind a mark with which the next field never starts.
template <uint8_t kMark, class T>
struct IfAny {
  T value{};
  bool operator==(const IfAny&) const = default;
};
template <uint8_t kMark, class T>
void encode_custom(auto& sink, const IfAny<kMark, T>& field) {
  if (field.value == T{}) return;
  encode_to(sink, kMark);
  encode_to(sink, field.value);
}
template <uint8_t kMark, class T>
bool read_custom(Decoder& in, IfAny<kMark, T>& field) {
  field = {};
  if (in.rest().empty() || in.rest()[0] != kMark) return true;
  uint8_t mark = 0;
  return in.read(mark) && in.read(field.value) && field.value != T{};
}

struct NamedWriteOff {
  Place loan;
  Amount amount;  // That has not been recovered.
  bool operator==(const NamedWriteOff&) const = default;
};

// Since format 2, nothing lowers `limit` below `paid_out + awaiting`, and only a correction raises
// that sum above it.
struct CreditLine {
  Amount limit;     // What the bank granted, less the releases that it kept.
  Amount paid_out;  // The payments that it accepted, less what it paid back. May be below zero.
  // The undecided payments that were within the line when they came. A payment that has since been
  // marked for return still counts, because its acceptance may already be on its way.
  Amount awaiting;
  Amount cut;          // The part of the limit that the bank has called back, and not yet got.
  Amount written_off;  // A part of `paid_out`. Only the bank knows it.
  Amount opening;      // The part of the limit that a test genesis gave.
  bool is_stopped = false;
  Place cut_since;   // Names the release that is due, so that no copy of a wallet makes it twice.
  Amount reversing;  // The cash of reversed paybacks that the borrower has yet to give back.
  IfAny<0xFF, Amount> credit;  // What the bank holds of wires, beyond what they paid on loans.
  IfAny<0xFE, std::vector<NamedWriteOff>> named_write_offs;  // They are a part of `written_off`.
  std::optional<LineTerms> terms;
  bool operator==(const CreditLine&) const = default;

  // What comes in beyond the exposure recovers a write-off.
  void pay_back(Amount amount);
  // So does what is repaid of a loan that a write-off names. Only the loan book knows that.
  void keep_write_off_within(const Place& loan, Amount outstanding);
  // The bounds stop no honest bank.
  void add_credit(Amount change) {
    credit = {std::clamp(credit.value + change, -notes::kMaxAmount, notes::kMaxAmount)};
  }
  // A second one that names the same loan does nothing.
  void write_off(Amount amount, std::optional<Place> loan = {});
  bool has_written_off(const Place& loan) const {
    return std::ranges::count(named_write_offs.value, loan, &NamedWriteOff::loan) > 0;
  }

  // The largest payment that would be within the line.
  Amount available() const {
    return is_stopped ? Amount{} : std::max(Amount{}, limit - cut - paid_out - awaiting);
  }
  // The latest due date of a payment that it would take at that time, if it takes any.
  std::optional<Date> latest_due(uint64_t unix_time_ms) const {
    if (is_stopped || (terms && terms->has_expired(unix_time_ms))) return std::nullopt;
    return terms ? terms->latest_due(unix_time_ms).value_or(kLastDate) : kLastDate;
  }
  // As a payment that is asked again finds it.
  CreditLine without_expiry() const {
    CreditLine line = *this;
    if (line.terms) line.terms->expiry.reset();
    return line;
  }
  // The largest release that the bank would keep.
  Amount releasable() const {
    return std::max(Amount{}, limit - std::max(Amount{}, paid_out + awaiting));
  }
  // The room that the borrower keeps for the cut. What is paid out has no room yet, and reserving
  // for it would take the room of other lines.
  Amount reserved() const { return std::min(cut, releasable()); }
  std::string ref_of_due_release() const { return "CUT " + to_string(cut_since); }
  Amount cuttable() const { return std::max(Amount{}, limit - cut); }
  Amount exposure() const { return std::max(Amount{}, paid_out - written_off); }
};

inline bool is_ref_of_due_release(std::string_view ref) {
  const std::optional<Place> since = parse_place(ref.substr(ref.find(' ') + 1));
  return since && CreditLine{.cut_since = *since}.ref_of_due_release() == ref;
}

inline bool read_custom(Decoder& in, CreditLine& line) { return read_as_far_as_stored(in, line); }

}  // namespace pledger::pool
