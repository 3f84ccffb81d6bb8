#include "contracts/pool/wallet/loans/interest.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace pledger::pool {
namespace {

Charge round_half_up(absl::int128 sum, int64_t divisor) { return {(sum + divisor / 2) / divisor}; }

}  // namespace

std::string to_string(Charge charge) {
  const auto size = __uint128_t(charge.cents < 0 ? -charge.cents : charge.cents);
  return fmt::format("{}{}.{:02}", charge.cents < 0 ? "-" : "", size / 100, int(size % 100));
}

Rate Accrual::rate_on(Date day) const {
  const auto next = std::ranges::upper_bound(changes_, day, {}, &RateChange::from);
  return next == changes_.begin() ? terms_.rate : std::prev(next)->rate;
}

void Accrual::add(Amount principal, Date first, Date end) {
  const auto days_from = [&](Date day) { return int64_t{std::max(0, end - std::max(first, day))}; };
  int64_t rate = terms_.rate.millionths;
  int64_t rate_days = days_from(first) * rate;
  for (const auto& [from, next] : changes_)
    rate_days += days_from(from) * (next.millionths - std::exchange(rate, next.millionths));
  if (due_) rate_days += days_from(*due_) * terms_.late_margin.millionths;
  sum_ += absl::int128(principal.cents) * rate_days;
}

Charge Accrual::total() const {
  return round_half_up(sum_,
                       int64_t{Rate::kWhole} * (terms_.basis == DayCount::act_360 ? 360 : 365));
}

Charge fee_on(Amount principal, const LineTerms& terms) {
  return round_half_up(absl::int128(principal.cents) * terms.fee.millionths, Rate::kWhole);
}

}  // namespace pledger::pool
