#include "wallet/link/retry_budget.h"

#include <algorithm>

namespace pledger::wallet {
namespace {

constexpr double kCopiesForAnswer = 2;
constexpr double kMostCopies = 256;
// Enough to get past half of the validators failing, or to keep trying through an election.
constexpr double kCopiesFromTime = 24;

}  // namespace

RetryBudget::RetryBudget(Instant now) : copies_(kCopiesFromTime), as_of_(now) {}

void RetryBudget::on_answer() { copies_ = std::min(copies_ + kCopiesForAnswer, kMostCopies); }

bool RetryBudget::spend(Instant now) {
  const double earned = 1.0 * (now - std::exchange(as_of_, now)) / kTimeForOne;
  copies_ = std::max(copies_, std::min(copies_ + earned, kCopiesFromTime));
  if (copies_ < 1) return false;
  --copies_;
  return true;
}

}  // namespace pledger::wallet
