#include "contracts/pool/rules/details.h"

#include <algorithm>

#include "contracts/pool/rules/body.h"
#include "ledger/format.h"

namespace pledger::pool {
namespace {

// Seven bytes, which is more than the tree has leaves.
constexpr ledger::Position kLastPackedPosition = (uint64_t{1} << 49U) - 1;

void pack_date(notes::Packer& out, Date date) {
  out.byte(uint8_t(date.days));
  out.byte(uint8_t(date.days >> 8U));
}

Date unpack_date(notes::Unpacker& in) {
  const uint8_t low = in.byte();
  const Date date{uint16_t(low | in.byte() << 8U)};
  if (date > kLastDate) in.reject();
  return date;
}

void pack_place(notes::Packer& out, const Place& place) {
  out.number(place.position);
  out.byte(place.index);
}

Place unpack_place(notes::Unpacker& in) { return {in.number(kLastPackedPosition), in.byte()}; }

constexpr uint8_t kPassingShift = 6;
constexpr uint8_t kAskedAgain = 3;
constexpr uint8_t kLastIndex = (1U << kPassingShift) - 1;
static_assert(ledger::kRequestKeysPerTx <= kLastIndex + 1);
constexpr Place kNoLoan{0, kLastIndex};  // A ledger's first record has no notes to pay with.

void pack_loan(notes::Packer& out, const Details& details) {
  const auto [position, index] = details.loan.value_or(kNoLoan);
  const uint8_t mark = details.is_asked_again ? kAskedAgain : uint8_t(details.passing);
  pack_place(out, {position, uint8_t(index | mark << kPassingShift)});
}

// Any bytes that release 0.5 could read must still unpack, and pack to the same bytes.
void unpack_loan(notes::Unpacker& in, Details& details) {
  details.loan = unpack_place(in);
  const uint8_t mark = details.loan->index >> kPassingShift;
  if (mark == 0) return;
  details.is_asked_again = mark == kAskedAgain;
  if (!details.is_asked_again) details.passing = Passing(mark);
  details.loan->index &= kLastIndex;
  if (details.loan == kNoLoan) details.loan.reset();
}

void pack_line_terms(notes::Packer& out, const LineTerms& terms) {
  out.number(terms.rate.millionths);
  out.byte(uint8_t(terms.basis));
  out.number(terms.late_margin.millionths);
  out.number(terms.fee.millionths);
  out.number(terms.tenor_days ? *terms.tenor_days + 1 : 0);
  out.number(terms.expiry ? terms.expiry->days + 1 : 0);
  out.number(terms.offset.minutes + UtcOffset::kMostMinutes);
}

LineTerms unpack_line_terms(notes::Unpacker& in) {
  const auto rate = [&] { return Rate{uint32_t(in.number(Rate::kWhole))}; };
  LineTerms terms{rate(), DayCount(in.number(uint8_t(last_value(DayCount{})))), rate(), rate()};
  if (const uint64_t tenor = in.number(kLastDate.days + 1)) terms.tenor_days = tenor - 1;
  if (const uint64_t day = in.number(kLastDate.days + 1)) terms.expiry = Date{uint16_t(day - 1)};
  constexpr int64_t kMost = UtcOffset::kMostMinutes;
  terms.offset = {int16_t(int64_t(in.number(2 * kMost)) - kMost)};
  return terms;
}

}  // namespace

std::vector<Place> Details::named_loans() const {
  std::vector<Place> named = more_loans;
  if (loan) named.insert(named.begin(), *loan);
  return named;
}

unsigned Details::fields() const {
  const auto flag = [](bool is_set, Field field) { return is_set ? unsigned{field} : 0U; };
  const bool is_serviced =
      !more_loans.empty() || !shares.empty() || cause != Cause::wire || holds_surplus;
  return flag(due.has_value(), has_due) | flag(value_date.has_value(), has_value_date) |
         flag(loan || passing != Passing::nothing || is_asked_again, has_loan) |
         flag(payback.has_value(), has_payback) | flag(interest.cents != 0, has_interest) |
         flag(fees.cents != 0, has_fees) | flag(terms.has_value(), has_terms) |
         flag(wired.cents != 0 || is_by_invoice, has_wired) | flag(is_serviced, has_servicing) |
         flag(surplus.cents != 0, has_surplus) | flag(new_rate.has_value(), has_new_rate) |
         flag(is_opening, has_opening) | flag(overtaken_by != 0, has_overtaken_by);
}

Bytes pack(const Details& details) {
  if (details.fields() == 0) return {};
  notes::Packer out;
  out.byte(uint8_t(details.fields()));
  if (details.due) pack_date(out, *details.due);
  if (details.value_date) pack_date(out, *details.value_date);
  if ((details.fields() & Details::has_loan) != 0) pack_loan(out, details);
  if (details.payback) pack_place(out, *details.payback);
  if (details.interest.cents != 0) out.number(uint64_t(details.interest.cents));
  if (details.fees.cents != 0) out.number(uint64_t(details.fees.cents));
  if (details.terms) pack_line_terms(out, *details.terms);
  if ((details.fields() & Details::has_wired) != 0)
    out.number(2 * uint64_t(details.wired.cents) + (details.is_by_invoice ? 1 : 0));
  if (details.needs_format4()) pack_fields_of_format4(out, details);
  return out.take();
}

Details read_details(notes::Unpacker& in) {
  const uint8_t fields = in.byte();
  const auto has = [&](Details::Field field) { return (fields & field) != 0; };
  const auto charge = [&] { return notes::Amount{int64_t(in.number(kMaxCharge.cents))}; };
  Details details;
  if (has(Details::has_due)) details.due = unpack_date(in);
  if (has(Details::has_value_date)) details.value_date = unpack_date(in);
  if (has(Details::has_loan)) unpack_loan(in, details);
  if (has(Details::has_payback)) details.payback = unpack_place(in);
  if (has(Details::has_interest)) details.interest = charge();
  if (has(Details::has_fees)) details.fees = charge();
  if (has(Details::has_terms)) details.terms = unpack_line_terms(in);
  if (has(Details::has_wired)) {
    const uint64_t packed = in.number(2 * kMaxCharge.cents + 1);
    details.wired = {int64_t(packed / 2)};
    details.is_by_invoice = packed % 2 == 1;
  }
  if (details.fields() != fields) in.reject();
  return details;
}

std::optional<Details> unpack_details(ByteView bytes) {
  if (bytes.empty()) return Details{};
  notes::Unpacker in(bytes);
  Details details = read_details(in);
  if (in.has_more()) unpack_fields(in, details);
  if (!in.ok() || !std::ranges::equal(pack(details), bytes)) return std::nullopt;
  return details;
}

}  // namespace pledger::pool
