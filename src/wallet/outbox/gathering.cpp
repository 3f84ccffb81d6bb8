#include "wallet/outbox/gathering.h"

#include <algorithm>

#include "base/fading.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// Of a proof's time. Less would shorten no wait by much, and would use up notes and the ledger's
// capacity.
constexpr double kLeastShare = 0.05;
constexpr Duration kLongest = 550ms;
constexpr Duration kUsualDelay = 50ms;

// Three thousand busy wallets then settle at two thirds of the rate that the ledger is built for.
constexpr double kFreeRecordsPerSecond = 3000;
constexpr Duration kTimeForFurtherRecord = 28us;

// A queue is followed slowly, since one stall is none.
constexpr Duration kQueueMemory = 4s;
// One commit counts for at most this much of the past, and as a queue of at most this.
constexpr Duration kMostOfOne = 300ms;
constexpr double kGain = 6;

constexpr double kShareForUnanswered = 0.1;
constexpr double kMostShareForUnanswered = 0.25;
constexpr double kUnansweredForPromptCommit = 4;
constexpr Duration kPromptMemory = 2s;
// So many requests are worth a transaction at once.
constexpr double kManyRequests = 32;

Duration times(double factor, Duration duration) {
  return std::chrono::round<Duration>(factor * duration);
}

}  // namespace

Duration Gathering::time(Instant now, Duration proof_time, size_t unanswered,
                         size_t requests) const {
  const double unproven =
      static_cast<double>(unanswered) - kUnansweredForPromptCommit * prompt_commits(now);
  const double share = std::clamp(kShareForUnanswered * unproven, 0.0, kMostShareForUnanswered) *
                       (1 - static_cast<double>(requests) / kManyRequests);
  return std::max({times(std::max(share, kLeastShare), proof_time), for_rate(now), for_queue(now)});
}

bool Gathering::is_ledger_busy(Instant now) const {
  return std::max(for_rate(now), for_queue(now)) > kUsualDelay;
}

// By the seals' own times, so that catching up does not look like a flood.
void Gathering::on_seal(Instant now, size_t records, Duration span) {
  records_per_second_ = records_per_second_ * fading(span, 1s) + static_cast<double>(records);
  sealed_at_ = now;
}

void Gathering::on_commit(Instant now, Duration wait) {
  quickest_.add(now, wait);
  const Duration quickest = quickest_.get();
  // Across sites the quickest commit makes one long round trip, and others make up to three.
  const Duration usual = quickest + std::max(kUsualDelay, quickest * 5 / 2);
  const Duration queue = std::clamp(wait - usual, Duration{}, kMostOfOne);
  const double weight = 1 - fading(std::min(now - committed_at_, kMostOfOne), kQueueMemory);
  for_queue_ = std::min(for_queue(now) + times(kGain * weight, queue), kLongest);
  prompt_commits_ = prompt_commits(now) + (queue == Duration{} ? 1 : 0);
  committed_at_ = now;
}

Duration Gathering::for_rate(Instant now) const {
  const double rate = records_per_second_ * fading(now - sealed_at_, 1s);
  return std::min(times(rate - kFreeRecordsPerSecond, kTimeForFurtherRecord), kLongest);
}

Duration Gathering::for_queue(Instant now) const {
  return times(fading(now - committed_at_, kQueueMemory), for_queue_);
}

double Gathering::prompt_commits(Instant now) const {
  return prompt_commits_ * fading(now - committed_at_, kPromptMemory);
}

}  // namespace pledger::wallet
