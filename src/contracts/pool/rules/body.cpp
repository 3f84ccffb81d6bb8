#include "contracts/pool/rules/body.h"

#include <algorithm>

#include "ledger/format.h"

namespace pledger::pool {
namespace {

using Value = std::optional<uint64_t>;  // None for a field that is not written.

struct BodyField {
  uint8_t tag = 0;  // It never changes, and is never used again.
  uint64_t most = 0;
  Value (*get)(const Details&) = nullptr;
  void (*set)(Details&, uint64_t) = nullptr;
};

Value unless_zero(uint64_t value) { return value == 0 ? Value() : value; }
Value days_of(std::optional<Date> date) { return date ? Value(date->days) : Value(); }
Date as_date(uint64_t days) { return {uint16_t(days)}; }

constexpr uint64_t kPlaces = ledger::kRequestKeysPerTx;  // In one transaction.
constexpr uint64_t kPositions = uint64_t{1} << 49U;
Value number_of(std::optional<Place> place, uint64_t indexes) {
  return place ? Value(place->position * indexes + place->index) : Value();
}
Place as_place(uint64_t number, uint64_t indexes) {
  return {number / indexes, uint8_t(number % indexes)};
}

LineTerms terms_of(const Details& details) { return details.terms.value_or(LineTerms()); }
LineTerms& terms_in(Details& details) {
  return details.terms ? *details.terms : details.terms.emplace(LineTerms());
}

constexpr uint64_t kMostOffset = UtcOffset::kMostMinutes;

// clang-format off
constexpr std::array kBodyFields{
    BodyField{1, kLastDate.days,
              [](const Details& d) { return days_of(d.due); },
              [](Details& d, uint64_t n) { d.due = as_date(n); }},
    BodyField{2, kLastDate.days,
              [](const Details& d) { return days_of(d.value_date); },
              [](Details& d, uint64_t n) { d.value_date = as_date(n); }},
    BodyField{3, kPositions * kPlaces - 1,
              [](const Details& d) { return number_of(d.loan, kPlaces); },
              [](Details& d, uint64_t n) { d.loan = as_place(n, kPlaces); }},
    BodyField{4, kPositions * 256 - 1,
              [](const Details& d) { return number_of(d.payback, 256); },
              [](Details& d, uint64_t n) { d.payback = as_place(n, 256); }},
    BodyField{5, kMaxCharge.cents,
              [](const Details& d) { return unless_zero(d.interest.cents); },
              [](Details& d, uint64_t n) { d.interest = {int64_t(n)}; }},
    BodyField{6, kMaxCharge.cents,
              [](const Details& d) { return unless_zero(d.fees.cents); },
              [](Details& d, uint64_t n) { d.fees = {int64_t(n)}; }},
    BodyField{7, uint64_t(Passing::credits_too),
              [](const Details& d) { return unless_zero(uint64_t(d.passing)); },
              [](Details& d, uint64_t n) { d.passing = Passing(n); }},
    BodyField{8, 1,
              [](const Details& d) { return unless_zero(d.is_asked_again ? 1 : 0); },
              [](Details& d, uint64_t n) { d.is_asked_again = n == 1; }},
    BodyField{9, Rate::kWhole,
              [](const Details& d) { return d.terms ? Value(d.terms->rate.millionths) : Value(); },
              [](Details& d, uint64_t n) { terms_in(d).rate = {uint32_t(n)}; }},
    BodyField{10, uint64_t(last_value(DayCount{})),
              [](const Details& d) { return unless_zero(uint64_t(terms_of(d).basis)); },
              [](Details& d, uint64_t n) { terms_in(d).basis = DayCount(n); }},
    BodyField{11, Rate::kWhole,
              [](const Details& d) { return unless_zero(terms_of(d).late_margin.millionths); },
              [](Details& d, uint64_t n) { terms_in(d).late_margin = {uint32_t(n)}; }},
    BodyField{12, Rate::kWhole,
              [](const Details& d) { return unless_zero(terms_of(d).fee.millionths); },
              [](Details& d, uint64_t n) { terms_in(d).fee = {uint32_t(n)}; }},
    BodyField{13, kLastDate.days,
              [](const Details& d) { return Value(terms_of(d).tenor_days); },
              [](Details& d, uint64_t n) { terms_in(d).tenor_days = uint16_t(n); }},
    BodyField{14, kLastDate.days,
              [](const Details& d) { return days_of(terms_of(d).expiry); },
              [](Details& d, uint64_t n) { terms_in(d).expiry = as_date(n); }},
    BodyField{15, 2 * kMostOffset,
              [](const Details& d) {
                const int16_t minutes = terms_of(d).offset.minutes;
                return minutes == 0 ? Value() : Value(minutes + UtcOffset::kMostMinutes);
              },
              [](Details& d, uint64_t n) { terms_in(d).offset = {int16_t(n - kMostOffset)}; }},
    BodyField{16, uint64_t(last_value(Cause{})),
              [](const Details& d) { return unless_zero(uint64_t(d.cause)); },
              [](Details& d, uint64_t n) { d.cause = Cause(n); }},
    BodyField{17, 1,
              [](const Details& d) { return unless_zero(d.holds_surplus ? 1 : 0); },
              [](Details& d, uint64_t n) { d.holds_surplus = n == 1; }},
    BodyField{18, kMaxCharge.cents,
              [](const Details& d) { return unless_zero(d.surplus.cents); },
              [](Details& d, uint64_t n) { d.surplus = {int64_t(n)}; }},
    BodyField{21, Rate::kWhole,
              [](const Details& d) { return d.new_rate ? Value(d.new_rate->millionths) : Value(); },
              [](Details& d, uint64_t n) { d.new_rate = {uint32_t(n)}; }},
    BodyField{22, 1,
              [](const Details& d) { return unless_zero(d.is_opening ? 1 : 0); },
              [](Details& d, uint64_t n) { d.is_opening = n == 1; }},
    BodyField{23, kPositions - 1,
              [](const Details& d) { return unless_zero(d.overtaken_by); },
              [](Details& d, uint64_t n) { d.overtaken_by = n; }},
};
// clang-format on
constexpr uint8_t kFirstTagOfFormat4 = 16;

// These two are lists. Each loan in them is written as its distance from the one before, and the
// first as that from Details::loan, since the loans of one wire are mostly close together.
constexpr uint8_t kMoreLoansTag = 19;
constexpr uint8_t kSharesTag = 20;

class LoanSteps {
 public:
  explicit LoanSteps(const Details& details)
      : last_(number_of(details.loan, kPlaces).value_or(0)) {}

  void pack(notes::Packer& out, const Place& loan) {
    const uint64_t next = *number_of(loan, kPlaces);
    out.number(next >= last_ ? 2 * (next - last_) : 2 * (last_ - next) - 1);
    last_ = next;
  }
  Place unpack(notes::Unpacker& in) {
    const uint64_t step = in.number(2 * kPositions * kPlaces);
    last_ = step % 2 == 0 ? last_ + step / 2 : last_ - (step + 1) / 2;
    if (last_ >= kPositions * kPlaces) in.reject();
    return as_place(last_, kPlaces);
  }

 private:
  uint64_t last_;
};

Bytes pack_more_loans(const Details& details) {
  notes::Packer out;
  LoanSteps steps(details);
  for (const Place& loan : details.more_loans) steps.pack(out, loan);
  return out.take();
}

bool unpack_more_loans(ByteView list, Details& details) {
  notes::Unpacker in(list);
  for (LoanSteps steps(details); in.has_more();) {
    const Place loan = steps.unpack(in);
    if (!details.loan || details.names(loan) || details.more_loans.size() + 1 == kMostNamedLoans)
      return false;
    details.more_loans.push_back(loan);
  }
  return in.ok();
}

Bytes pack_shares(const Details& details) {
  notes::Packer out;
  LoanSteps steps(details);
  for (const Share& share : details.shares) {
    steps.pack(out, share.loan);
    if (&share == &details.shares.back()) break;
    for (const notes::Amount part : {share.paid.fees, share.paid.interest, share.paid.principal})
      out.number(uint64_t(part.cents));
  }
  return out.take();
}

bool unpack_shares(ByteView list, Details& details) {
  notes::Unpacker in(list);
  const auto part = [&] { return notes::Amount{int64_t(in.number(kMaxCharge.cents))}; };
  for (LoanSteps steps(details); in.has_more();) {
    const Place loan = steps.unpack(in);
    const bool is_new = std::ranges::count(details.shares, loan, &Share::loan) == 0;
    if (!is_new || details.shares.size() == kMostNamedLoans) return false;
    details.shares.push_back({loan});
    if (!in.has_more()) break;
    details.shares.back().paid = {part(), part(), part()};
    if (!in.has_more()) return false;
  }
  return in.ok();
}

void pack_fields(notes::Packer& out, const Details& details, uint8_t first_tag) {
  for (const BodyField& field : kBodyFields) {
    const Value value = field.tag >= first_tag ? field.get(details) : Value();
    if (!value) continue;
    out.number(uint64_t{2} * field.tag);
    out.number(*value);
  }
  const auto add_list = [&](uint8_t tag, const Bytes& list) {
    if (list.empty()) return;
    out.number(uint64_t{2} * tag + 1);
    out.sized(list);
  };
  add_list(kMoreLoansTag, pack_more_loans(details));
  add_list(kSharesTag, pack_shares(details));
}

}  // namespace

Bytes pack_body(const Details& details) {
  notes::Packer out;
  pack_fields(out, details, 0);
  return out.take();
}

void pack_fields_of_format4(notes::Packer& out, const Details& details) {
  pack_fields(out, details, kFirstTagOfFormat4);
}

void unpack_fields(notes::Unpacker& in, Details& details) {
  Bytes more_loans;
  Bytes shares;
  while (in.has_more()) {
    const uint64_t start = in.number(INT64_MAX);
    const auto* field = std::ranges::find(kBodyFields, start / 2, &BodyField::tag);
    if (start % 2 == 1) {
      Bytes value = in.sized();
      if (start / 2 == kMoreLoansTag) more_loans.swap(value);
      if (start / 2 == kSharesTag) shares.swap(value);
    } else if (field == kBodyFields.end()) {
      in.number(INT64_MAX);
    } else {
      field->set(details, in.number(field->most));
    }
  }
  if (!unpack_more_loans(more_loans, details) || !unpack_shares(shares, details)) in.reject();
}

Details unpack_body(ByteView body) {
  notes::Unpacker in(body);
  Details details;
  unpack_fields(in, details);
  return in.ok() ? details : Details{};
}

Bytes body_in(ByteView details) {
  if (!details.empty() && details.front() == kBodyFollows) return to_bytes(details.subspan(1));
  return pack_body(unpack_details(details).value_or(Details{}));
}

Bytes as_details(ByteView body) {
  Bytes details{kBodyFollows};
  details.insert(details.end(), body.begin(), body.end());
  return details;
}

}  // namespace pledger::pool
