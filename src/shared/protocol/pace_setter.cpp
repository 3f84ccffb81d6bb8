#include "protocol/pace_setter.h"

#include <algorithm>
#include <cmath>

#include "base/fading.h"

namespace pledger::protocol {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// The curve is exponential, since a pace must double to take away the same share of the demand.
// From the free load to the full one, it multiplies by e so many times.
constexpr double kSteepness = 5;
// Retries make a flood look larger than it is.
constexpr double kMostLoad = 3;

// The first part of a validator's pace is a straight line, which is gentle enough to act at once
// without swinging. journal/published-pace.md has the curves that did swing.
constexpr double kFreeUse = 0.2;
constexpr Duration kPaceForFurtherUse = 650ms;
// Its foot is cut off, since a load that the validators bear with ease must lengthen no wait.
constexpr double kEasyUse = 0.35;
constexpr Duration kPaceBeyondEasyUse = 2 * kPaceForFurtherUse;
constexpr Duration kUseFades = 500ms;
constexpr PaceSetter::Curve kCorrection{
    .free_load = 0.9, .full_load = 1.9, .response_time = 1500ms};
// A backlog of this length adds as much to the load as verifiers that are always in use.
constexpr Duration kFullBacklog = 1s;

constexpr Duration kShortestSample = 100ms;
// Any further time counts as idle, so that one call after a quiet spell cannot set the averages.
constexpr Duration kLongestSample = 250ms;

}  // namespace

void PaceSetter::add(double load, Duration span) {
  const double width = curve_.full_load - curve_.free_load;
  const auto memory = std::chrono::round<Duration>(curve_.response_time * kSteepness / width);
  load_ = std::lerp(std::min(load, kMostLoad), load_, fading(span, memory));
  load_ = std::clamp(load_, curve_.free_load, curve_.full_load);
}

Duration PaceSetter::pace() const {
  const double share = (load_ - curve_.free_load) / (curve_.full_load - curve_.free_load);
  return std::chrono::floor<milliseconds>(
      kSlowestPace * (std::expm1(kSteepness * share) / std::expm1(kSteepness)));
}

ValidatorPace::ValidatorPace() : correction_(kCorrection) {}

void ValidatorPace::on_call(Instant now, const Verifiers& verifiers) {
  ++sample_.calls;
  sample_.shares_in_use += verifiers.share_in_use;
  sample_.backlogs += verifiers.backlog;
  if (now - sample_.since < kShortestSample) return;

  const Sample sample = std::exchange(sample_, {now});
  const Duration span = std::min(now - sample.since, kLongestSample);
  const Duration idle = now - sample.since - span;
  const double use = sample.shares_in_use / sample.calls;
  use_ = std::lerp(use, use_ * fading(idle, kUseFades), fading(span, kUseFades));
  correction_.add(0, idle);
  correction_.add(use + sample.backlogs / sample.calls / kFullBacklog +
                      sample.refused / (sample.refused + sample.judged + 1),
                  span);
}

Duration ValidatorPace::pace() const {
  const auto for_use = std::chrono::floor<milliseconds>(
      std::min(kPaceForFurtherUse * std::max(use_ - kFreeUse, 0.0),
               kPaceBeyondEasyUse * std::max(use_ - kEasyUse, 0.0)));
  return std::min(for_use + correction_.pace(), kSlowestPace);
}

}  // namespace pledger::protocol
