#include "wallet/link/throttle.h"

#include <algorithm>
#include <cmath>

#include "base/fading.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStrainFades = 500ms;
constexpr double kLeastStrain = 2.5;

constexpr double kSmallestWindow = 2;
constexpr double kLargestWindow = 2048;
constexpr Duration kCautionLasts = 2s;
constexpr Duration kCutLasts = 6s;
// A proof is good for 16 s, so what is already proved must get out in a few round trips.
constexpr double kRoundTripsToDrain = 12;
constexpr Duration kFloorLasts = 6s;

constexpr size_t kMostInHand = 16'384;
constexpr Duration kAdmissionIsLimitedFor = 12s;
constexpr double kSecondsInHand = 1.3;
constexpr double kEasingPerSecond = 0.15;

}  // namespace

void Strain::fade(Instant now) {
  const double share = fading(now - std::exchange(as_of_, now), kStrainFades);
  sent_ *= share;
  served_ *= share;
  strained_ *= share;
}

void Strain::on_sent(Instant now) {
  fade(now);
  ++sent_;
}

void Strain::on_served(Instant now) {
  fade(now);
  ++served_;
}

bool Strain::on_strained(Sign sign, uint32_t validator, Instant now) {
  fade(now);
  // A slow validator answers a whole batch at once.
  if (std::exchange(last_strained_, validator) != validator || served_ < 1) ++strained_;
  // `busy` comes sooner than a receipt, so at first it is all that has come.
  const double presumed_served = sign == Sign::busy ? sent_ - strained_ : 0;
  return strained_ > std::max({served_, presumed_served, kLeastStrain});
}

size_t Window::size(Instant now) const {
  return static_cast<size_t>(last_cut_ && now - *last_cut_ < kCutLasts ? size_ : kLargestWindow);
}

bool Window::was_cut_lately(Instant now) const {
  return last_cut_ && now - *last_cut_ < kCautionLasts;
}

void Window::on_answer(Instant now) {
  if (last_cut_) size_ = std::min(size_ + (was_cut_lately(now) ? 1 / size_ : 1), kLargestWindow);
}

void Window::on_lateness(Instant now, Instant sent, size_t waiting) {
  if (last_cut_ && sent <= *last_cut_) return;
  const double to_drain = static_cast<double>(out_ + waiting) / kRoundTripsToDrain;
  if (to_drain > floor_ || now >= floor_until_) {
    floor_ = to_drain;
    floor_until_ = now + kFloorLasts;
  }
  const double half = static_cast<double>(std::min(size(now), out_)) / 2;
  size_ = std::clamp(std::max(half, floor_), kSmallestWindow, kLargestWindow);
  last_cut_ = now;
}

double Admission::answers_per_second(Instant now) const {
  return answers_ * fading(now - as_of_, 1s);
}

void Admission::on_answer(Instant now) {
  answers_ = answers_per_second(now) + 1;
  as_of_ = now;
}

size_t Admission::limit(Instant now) const {
  if (!last_overload_ || now - *last_overload_ > kAdmissionIsLimitedFor) return kMostInHand;
  const double calm_s = (now - *last_overload_) / 1.0s;
  const double limit = answers_per_second(now) * (kSecondsInHand + kEasingPerSecond * calm_s) + 1 +
                       std::exp2(calm_s / 2);
  return std::min(static_cast<size_t>(limit), kMostInHand);
}

void Budget::on_answer() { copies_ = std::min(copies_ + terms_.for_each_answer, terms_.most); }

bool Budget::spend(Instant now) {
  const double earned = 1.0 * (now - std::exchange(as_of_, now)) / terms_.interval;
  copies_ = std::max(copies_, std::min(copies_ + earned, terms_.allowance));
  if (copies_ < 1) return false;
  --copies_;
  return true;
}

}  // namespace pledger::wallet
