#include "wallet/link/retry_times.h"

#include <algorithm>

#include "crypto/random.h"
#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSamples = 15;
// Several tries must fit in the time of a proof.
constexpr Duration kLongestConfirmHedge = 350ms;
// An idle ledger confirms at once, and may be full a proof later. If every wallet then expected a
// commit as quickly, their hedges would add half as much again to the load.
constexpr Duration kUnknownWait = 125ms;
constexpr int kSpreadForQueueing = 6;
constexpr Duration kWidestSpread = 250ms;
constexpr Duration kLeastRetryDelay = 20ms;
// If half of the validators refuse at once, all of these miss once in 250 calls.
constexpr uint32_t kImmediateRetries = 7;
constexpr uint32_t kImmediateRetriesAfterBusy = 2;

// From half to all of it, so that wallets that failed together do not return together.
Duration jittered(Duration delay) {
  const auto half = static_cast<uint32_t>(delay.count() / 2);
  return Duration(half + crypto::random_below(half + 1));
}

// A commit that usually takes longer than a healthy one waits in queues, which any more load would
// lengthen. If all wallets gave up at the same age, one slow moment would double that load, and the
// copies would keep the ledger slow. With the later of two draws, few go until the wait is long.
Duration spread_for(Duration usual) {
  const Duration widest =
      std::clamp(kSpreadForQueueing * (usual - kMoment / 2), Duration{}, kWidestSpread);
  const auto draw = [&] { return crypto::random_below(static_cast<uint32_t>(widest.count()) + 1); };
  return Duration(std::max(draw(), draw()));
}

// The second copy often goes to an untried validator, so its silence does not yet suggest load.
Duration backed_off(Duration first, size_t copies) {
  Duration delay = first;
  for (size_t copy = 2; copy < copies; ++copy) delay = std::min(3 * delay, kStall);
  return std::max(delay, first);
}

}  // namespace

void Latencies::add(Instant now, Duration latency) {
  if (samples_.size() == kSamples) samples_.erase(samples_.begin());
  samples_.push_back(latency);
  newest_ = now;
  std::vector<Duration> sorted = samples_;
  std::ranges::sort(sorted);
  median_ = sorted[(sorted.size() - 1) / 2];
}

Duration Latencies::usual(Instant now, Duration life) const {
  return now - newest_ < life ? median_ : Duration{};
}

void RetryTimes::on_answer(CallKind kind, Instant now, Duration latency) {
  (kind == CallKind::record ? records_ : confirms_).add(now, latency);
}

// A validator's own word on how slow it is cannot put a copy off for longer than a lost one.
Duration RetryTimes::record_hedge(Instant now, Duration expected, size_t copies) const {
  const Duration seen = records_.usual(now, kShortMemory);
  const bool is_unknown = seen == Duration{} && told_wait_at_ < now - kShortMemory;
  const Duration usual = std::max({expected, is_unknown ? kUnknownWait : seen, least_wait_});
  return backed_off(std::clamp(2 * usual + spread_for(usual), kMoment, lost_after(now)), copies);
}

Duration RetryTimes::confirm_hedge(Instant now, size_t copies) const {
  const Duration usual = confirms_.usual(now, kLongMemory);
  // A Confirm may go to the leader before it goes to a majority.
  const Duration least = kMoment + 2 * least_wait_;
  return backed_off(
      std::clamp(2 * usual, least, std::max(kLongestConfirmHedge, least + least_wait_)), copies);
}

Duration RetryTimes::lost_after(Instant now) const {
  return std::max(4 * records_.usual(now, kShortMemory), kStall);
}

Duration RetryTimes::search_delay(Instant now, Duration age) const {
  return std::max(std::min(age / 3, kStall), confirm_hedge(now, 1));
}

// Both pauses grow with the trouble so far: a short one ends promptly, and a long one costs little.
Duration RetryTimes::retry_delay(uint32_t failures, Duration age) {
  if (failures <= kImmediateRetries) return {};
  return jittered(std::clamp(age / 6, kLeastRetryDelay, kStall));
}

Duration RetryTimes::busy_delay(uint32_t busy_answers, Duration age, Duration pace) {
  const Duration longest = 2 * kStall;
  // All validators are then busy, and take records by chance. Older ones try more often, so that
  // none waits until its root is stale.
  if (pace > kStall) return jittered(longest * longest.count() / (longest + age).count());
  if (busy_answers <= kImmediateRetriesAfterBusy) return {};
  return jittered(std::clamp(age, 2 * kLeastRetryDelay, longest));
}

Duration RetryTimes::delay_for_full_links(Duration age) {
  return jittered(std::clamp(age, 2 * kMoment, 2 * kStall));
}

}  // namespace pledger::wallet
