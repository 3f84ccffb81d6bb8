#include "wallet/link/pace.h"

#include <algorithm>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSamples = 15;
constexpr size_t kWitnessesOfSlowness = 3;
constexpr Duration kSampleLife = 10s;
constexpr Duration kOverloadMemory = 1s;
constexpr Duration kLongestDelay = 1s;
// A healthy commit takes less, and a hedge sent then still commits within 100 ms.
constexpr Duration kLeastRecordHedge = 50ms;
constexpr Duration kLeastConfirmHedge = 60ms;
constexpr Duration kLeastRetryDelay = 20ms;
// If half of the validators refuse at once, all of these miss once in 250 calls.
constexpr uint32_t kImmediateRetries = 7;

// From half to all of it, so that wallets that failed together do not return together.
Duration jittered(Duration delay) {
  const auto half = static_cast<uint32_t>(delay.count() / 2);
  return Duration(half + crypto::random_below(half + 1));
}

}  // namespace

void Pace::on_answer(CallKind kind, Instant now, Duration latency) {
  auto& samples = samples_[static_cast<size_t>(kind)];
  if (samples.size() == kSamples) samples.erase(samples.begin());
  samples.push_back({now, latency});
}

bool Pace::overloaded(Instant now) const {
  return last_busy_ && now - *last_busy_ < kOverloadMemory;
}

std::vector<Duration> Pace::sorted_latencies(CallKind kind, Instant now) const {
  std::vector<Duration> latencies;
  for (const Sample& sample : samples_[static_cast<size_t>(kind)]) {
    if (now - sample.at < kSampleLife) latencies.push_back(sample.latency);
  }
  std::ranges::sort(latencies);
  return latencies;
}

Duration Pace::usual_latency(CallKind kind, Instant now) const {
  const std::vector<Duration> latencies = sorted_latencies(kind, now);
  if (!latencies.empty()) return latencies[(latencies.size() - 1) / 2];
  // A quiet wallet has only its Confirm to go by. One slow answer may be one slow validator.
  const std::vector<Duration> confirms = sorted_latencies(CallKind::confirm, now);
  return confirms.size() >= kWitnessesOfSlowness ? confirms.front() : Duration{};
}

Duration Pace::first_hedge(CallKind kind, Instant now) const {
  const Duration least = kind == CallKind::record ? kLeastRecordHedge : kLeastConfirmHedge;
  return std::max(2 * usual_latency(kind, now), overloaded(now) ? kLongestDelay : least);
}

Duration Pace::hedge_delay(CallKind kind, Instant now, size_t copies) const {
  const Duration first = first_hedge(kind, now);
  Duration delay = first;
  for (size_t copy = 1; copy < copies; ++copy) delay = std::min(3 * delay, kLongestDelay);
  return std::max(delay, first);
}

Duration Pace::lost_after(Instant now) const {
  return std::max(4 * usual_latency(CallKind::record, now), kLongestDelay);
}

Duration Pace::search_delay(Instant now, Duration age) const {
  return std::max(std::min(age / 3, kLongestDelay), first_hedge(CallKind::confirm, now));
}

Duration Pace::retry_delay(uint32_t setbacks, Duration age) {
  if (setbacks <= kImmediateRetries) return {};
  // In proportion to the outage so far: a short one ends promptly, and a long one costs little.
  return jittered(std::clamp(age / 6, kLeastRetryDelay, kLongestDelay));
}

Duration Pace::busy_delay(uint32_t busy_answers) {
  constexpr uint32_t kMostDoublings = 8;
  return jittered(kLeastRetryDelay / 2 * (1 << std::min(busy_answers - 1, kMostDoublings)));
}

}  // namespace pledger::wallet
