#include "contracts/pool/wallet/loans/interest.h"

#include <fmt/format.h>

namespace pledger::pool {
namespace {

Charge round_half_up(absl::int128 sum, int64_t divisor) { return {(sum + divisor / 2) / divisor}; }

}  // namespace

std::string to_string(Charge charge) {
  const auto size = __uint128_t(charge.cents < 0 ? -charge.cents : charge.cents);
  return fmt::format("{}{}.{:02}", charge.cents < 0 ? "-" : "", size / 100, int(size % 100));
}

void Accrual::add(Amount principal, Date first, Date end) {
  const int64_t days = std::max(0, end - first);
  const int64_t late_days = due_ ? std::max(0, end - std::max(first, *due_)) : 0;
  sum_ += absl::int128(principal.cents) *
          (days * terms_.rate.millionths + late_days * terms_.late_margin.millionths);
}

Charge Accrual::total() const {
  return round_half_up(sum_,
                       int64_t{Rate::kWhole} * (terms_.basis == DayCount::act_360 ? 360 : 365));
}

Charge fee_on(Amount principal, const LineTerms& terms) {
  return round_half_up(absl::int128(principal.cents) * terms.fee.millionths, Rate::kWhole);
}

}  // namespace pledger::pool
