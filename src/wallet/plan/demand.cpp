#include "wallet/plan/demand.h"

#include <algorithm>
#include <cmath>

namespace pledger::wallet::plan {
namespace {

constexpr double kLatelySeconds = 3.0;
constexpr double kJustNowSeconds = 0.2;
// A request keeps two or three pieces busy for about 1.3 s, and needs some to choose from.
constexpr double kPiecesPerRate = 5.0;
constexpr double kForgotten = 0.01;  // Of a request.
constexpr double kStream = 200;
constexpr double kSeveral = 3.5;
constexpr double kDrainSeconds = 5;
constexpr size_t kMostPieces = 16'384;

}  // namespace

void Demand::advance(Instant now) {
  const double seconds = std::chrono::duration<double>(now - now_).count();
  now_ = now;
  const double lately_fades = std::exp(-seconds / kLatelySeconds);
  const double just_now_fades = std::exp(-seconds / kJustNowSeconds);
  for (const Side side : kSides) {
    lately_[side] *= lately_fades;
    log_amounts_[side] *= lately_fades;
    amounts_[side] *= lately_fades;
    just_now_[side] *= just_now_fades;
  }
}

void Demand::record(const Want& want) {
  for (const Side side : kSides) {
    if (!may_spend(want.operation, side)) continue;
    log_amounts_[side] += std::log(real(want.amount));
    amounts_[side] += real(want.amount);
    ++lately_[side];
    ++just_now_[side];
  }
}

double Demand::per_second(Side side) const {
  // One request alone is no sudden start.
  return std::max(lately_[side] / kLatelySeconds, (just_now_[side] - 1) / kJustNowSeconds);
}

double Demand::per_second() const {
  return per_second(Side::room) + per_second(Side::paired);  // Each request counts on one.
}

bool Demand::is_streaming() const { return lately_[Side::room] + lately_[Side::paired] >= kStream; }

double Demand::usual_amount(Side side) const {
  return lately_[side] < kForgotten ? 0 : std::exp(log_amounts_[side] / lately_[side]);
}

double Demand::mean_amount(Side side) const {
  return lately_[side] < kForgotten ? 0 : amounts_[side] / lately_[side];
}

bool Demand::will_drain(Side side, Amount value) const {
  return lately_[side] >= kSeveral &&
         per_second(side) * mean_amount(side) * kDrainSeconds > real(value);
}

size_t Demand::pieces_wanted(Side side, const Policy& policy) const {
  const auto for_rate = static_cast<size_t>(kPiecesPerRate * per_second(side));
  return std::min(kIdlePieces + std::min(for_rate, 2 * policy.slots), kMostPieces);
}

}  // namespace pledger::wallet::plan
