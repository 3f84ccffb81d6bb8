#include "contracts/pool/wallet/plan/demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/fading.h"

namespace pledger::wallet::plan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLately = 3s;
constexpr Duration kJustNow = 200ms;
// A request keeps two or three pieces busy for about 1.3 s, and needs some to choose from.
constexpr double kPiecesPerRate = 5.0;
constexpr double kStream = 200;
constexpr double kSeveral = 3.5;
constexpr double kDrainSeconds = 2.5;
constexpr double kSamples = 20;
constexpr double kQuietPerSecond = 1;
constexpr double kMissedWhenOver = 12;  // Requests that a steady stream would have brought.
constexpr size_t kMostPieces = 16'384;

}  // namespace

void Demand::advance(Instant now) {
  const Duration age = now - std::exchange(now_, now);
  if (age == Duration{}) return;
  const double lately_fades = fading(age, kLately);
  const double just_now_fades = fading(age, kJustNow);
  for (const Side side : kSides) {
    lately_[side] *= lately_fades;
    just_now_[side] *= just_now_fades;
  }
}

void Demand::record(const Want& want) {
  for (const Side side : kSides) {
    if (!may_spend(want.operation, side)) continue;
    const double weight = 1 / (samples_[side] = std::min(samples_[side] + 1, kSamples));
    mean_log_[side] += weight * (std::log(real(want.amount)) - mean_log_[side]);
    mean_[side] += weight * (real(want.amount) - mean_[side]);
    newest_[side] = now_;
    ++lately_[side];
    ++just_now_[side];
  }
}

double Demand::per_second(Side side) const {
  // One request alone is no sudden start.
  return std::max(lately_[side] / (kLately / 1.0s), (just_now_[side] - 1) / (kJustNow / 1.0s));
}

bool Demand::is_quiet(Side side) const { return per_second(side) < kQuietPerSecond; }

bool Demand::is_streaming() const { return lately() >= kStream; }

double Demand::usual_amount(Side side) const {
  return samples_[side] == 0 ? 0 : std::exp(mean_log_[side]);
}

double Demand::mean_amount(Side side) const { return mean_[side]; }

bool Demand::will_drain(Side side, Amount value) const {
  return lately_[side] >= kSeveral &&
         per_second(side) * mean_amount(side) * kDrainSeconds > real(value);
}

size_t Demand::pieces_kept(Side side) const {
  const double rate = per_second(side);
  const double missed = rate * std::chrono::duration<double>(now_ - newest_[side]).count();
  if (is_quiet(side) || missed > kMissedWhenOver) return kIdlePieces;
  return 2 * (kIdlePieces + static_cast<size_t>(kPiecesPerRate * rate));
}

size_t Demand::pieces_wanted(Side side, const Policy& policy) const {
  const auto for_rate = static_cast<size_t>(kPiecesPerRate * per_second(side));
  return std::min(kIdlePieces + std::min(for_rate, 2 * policy.slots), kMostPieces);
}

}  // namespace pledger::wallet::plan
