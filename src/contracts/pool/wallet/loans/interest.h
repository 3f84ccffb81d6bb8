// Simple interest and fees, in integers. Interest is rounded once, on its total since the loan
// began, so the charges of any run of periods add up exactly.
#pragma once

#include <absl/numeric/int128.h>

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Money in cents. Years of interest on the largest loan would not fit an Amount.
struct Charge {
  absl::int128 cents = 0;

  static Charge of(Amount amount) { return {amount.cents}; }
  bool operator==(const Charge&) const = default;
  Charge operator+(Charge other) const { return {cents + other.cents}; }
  Charge operator-(Charge other) const { return {cents - other.cents}; }
  Charge& operator+=(Charge other) { return *this = *this + other; }
  Charge less(Charge paid) const { return {std::max<absl::int128>(0, cents - paid.cents)}; }
  Amount up_to(Amount most) const { return {int64_t(std::min<absl::int128>(cents, most.cents))}; }
};
std::string to_string(Charge charge);

// Pays as much of what is owed as is left, and returns that.
inline Amount take_from(Amount& left, Charge owed) {
  const Amount taken = owed.up_to(left);
  left -= taken;
  return taken;
}

// The rate holds from that day until the next change.
struct RateChange {
  Date from;
  Rate rate;
  bool operator==(const RateChange&) const = default;
};

class Accrual {
 public:
  // The changes are in the order of their days.
  Accrual(const LineTerms& terms, std::optional<Date> due, std::vector<RateChange> changes = {})
      : terms_(terms), due_(due), changes_(std::move(changes)) {}

  Rate rate_on(Date day) const;

  // This much was outstanding from the first day on, and no longer on the day `end`.
  void add(Amount principal, Date first, Date end);
  // Half a cent is rounded up.
  Charge total() const;

 private:
  LineTerms terms_;
  std::optional<Date> due_;
  std::vector<RateChange> changes_;
  absl::int128 sum_ = 0;  // Of cents times millionths, for each day.
};

Charge fee_on(Amount principal, const LineTerms& terms);

}  // namespace pledger::pool
