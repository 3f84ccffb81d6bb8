#include "wallet/link/throttle.h"

#include <algorithm>
#include <cmath>

#include "base/fading.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr double kWideOpen = 16'384;
constexpr double kCut = 0.2;
// A transaction with more requests than this makes a smaller cut, in proportion.
constexpr double kFewRequests = 8;
constexpr double kGrowthForAnswer = 0.25;
constexpr Duration kDoublesIn = 10s;
constexpr Duration kCautionLasts = 2s;
constexpr Duration kWideOpenAfter = 12s;

constexpr double kCopiesForAnswer = 2;
constexpr double kMostCopies = 256;
// Enough to get past half of the validators failing, or to keep trying through an election.
constexpr double kCopiesFromTime = 24;

}  // namespace

size_t Limit::get(Instant now) const { return static_cast<size_t>(size(now)); }

double Limit::size(Instant now) const {
  if (!cut_at_ || now - needed_at_ >= kWideOpenAfter) return kWideOpen;
  return std::min(size_ * std::exp2(1.0 * (now - *cut_at_) / kDoublesIn), kWideOpen);
}

bool Limit::was_cut_lately(Instant now) const { return cut_at_ && now - *cut_at_ < kCautionLasts; }

double Limit::Rate::per_second(Instant now) const { return count_ * fading(now - as_of_, 1s); }

void Limit::Rate::count(Instant now) {
  count_ = per_second(now) + 1;
  as_of_ = now;
}

void Limit::on_submitted(Instant now) {
  submitted_.count(now);
  // Opened at once, it would release all that it holds back in one burst.
  if (submitted_.per_second(now) >= size(now) / 2) needed_at_ = now;
}

// A proof takes a second, so the rate is also about how many are in hand, unless it has just risen.
// The cut starts from more than that, since one sign may be a few slow validators or an election.
// That margin is a larger share of a small rate, so each cut brings wallets nearer to equal shares.
// With unequal ones, the ledger would idle while the last wallets worked off their backlogs.
void Limit::on_strain(Instant now, Instant sent, size_t requests, size_t proofs_running) {
  if (cut_at_ && sent < *cut_at_) return;
  const double rate = std::max(submitted_.per_second(now), static_cast<double>(proofs_running));
  const double in_use = rate + 2 * std::sqrt(rate);
  const double cut = kCut * kFewRequests / std::max(kFewRequests, static_cast<double>(requests));
  // Proofs that began before a cut go on meeting strain for a second. A limit as low as the rate of
  // answers leaves nothing to queue, so a lower one would only idle the ledger.
  const double least = std::clamp(answered_.per_second(now), 1.0, size(now));
  size_ = std::max(std::min(size(now), in_use) * (1 - cut), least);
  cut_at_ = needed_at_ = now;
}

void Limit::on_answer(Instant now, bool was_prompt) {
  answered_.count(now);
  if (was_prompt) size_ = std::min(size_ + kGrowthForAnswer, kWideOpen);
}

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
