#include "relay/feed_pace.h"

#include <cmath>

#include "base/fading.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;
using Age = fanout::ReplyPacer::Age;

// Most wallets are too quiet for a pace to matter, so the feed shrinks far less than the pace
// grows, and a quick response does not overshoot.
constexpr protocol::PaceSetter::Curve kCurve{
    .free_load = 0.8, .full_load = 1, .response_time = 700ms};
constexpr Duration kShortestSample = 500ms;  // Two seals.
// Banks always read detail files, and so does any wallet for half a minute after it starts. To
// leave out the latter, details count only as far as their ratio to scans has lasted.
constexpr Duration kRatioFades = 4min;
constexpr double kFirstRatio = 0.25;

}  // namespace

FeedPace::FeedPace(const fanout::ReplyPacer& replies, std::optional<double> link_bytes_per_s)
    : replies_(replies),
      link_bytes_per_s_(link_bytes_per_s),
      setter_(kCurve),
      usual_details_for_scans_(kFirstRatio) {}

Duration FeedPace::get(Instant now) {
  const Duration span = now - counted_at_;
  if (!link_bytes_per_s_ || span < kShortestSample) return setter_.pace();
  counted_at_ = now;
  const auto wanted_since = [&](Age age, uint64_t& until_then) {
    const uint64_t wanted = replies_.bytes_wanted(age);
    return static_cast<double>(wanted - std::exchange(until_then, wanted));
  };
  const double scans = wanted_since(Age::newest, scan_bytes_);
  const double details = wanted_since(Age::newest_details, detail_bytes_);
  const double demand = scans + std::min(details, usual_details_for_scans_ * scans);
  if (scans > 0) {
    usual_details_for_scans_ =
        std::lerp(details / scans, usual_details_for_scans_, fading(kShortestSample, kRatioFades));
  }
  setter_.add(demand / (*link_bytes_per_s_ * span / 1s), span);
  return setter_.pace();
}

}  // namespace pledger::relay
