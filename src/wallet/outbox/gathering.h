// How long requests gather for a transaction, however many cores there are.
#pragma once

#include <algorithm>

#include "base/fading.h"

namespace pledger::wallet {

// A ledger with a queue does best with fewer, fuller transactions. So the time follows how much
// longer commits have lately taken than the quickest did. It follows slowly, since a change shows
// only a proof later, and since one stall is no queue.
class Gathering {
 public:
  Duration time(Instant now, Duration proof_time) const {
    return std::max(proof_time / kMostStartsInProof, for_queue(now));
  }
  bool is_ledger_busy(Instant now) const { return for_queue(now) > kUsualDelay; }

  void on_commit(Instant now, Duration wait) {
    quickest_ = std::min(quickest_, wait);
    // Across sites the quickest commit makes one long round trip, and others make up to three.
    const Duration usual = quickest_ + std::max(kUsualDelay, quickest_ * 5 / 2);
    const Duration queue = std::clamp(wait - usual, Duration{}, kMostOfOne);
    const double weight = 1 - fading(std::min(now - as_of_, kMostOfOne), kMemory);
    const auto rise = std::chrono::duration_cast<Duration>(kGain * weight * queue);
    for_queue_ = std::min(for_queue(now) + rise, kLongest);
    as_of_ = now;
  }

  // More would shorten no wait by much, and would use up notes and the ledger's capacity.
  static constexpr int64_t kMostStartsInProof = 20;

 private:
  static constexpr Duration kUsualDelay = std::chrono::milliseconds(50);
  static constexpr Duration kLongest = std::chrono::milliseconds(550);
  static constexpr Duration kMemory = std::chrono::seconds(4);
  // One commit counts for at most this much of the past, and as a queue of at most this.
  static constexpr Duration kMostOfOne = std::chrono::milliseconds(300);
  static constexpr double kGain = 6;

  Duration for_queue(Instant now) const {
    return std::chrono::duration_cast<Duration>(for_queue_ * fading(now - as_of_, kMemory));
  }

  Duration quickest_ = Duration::max();
  Duration for_queue_{};
  Instant as_of_;
};

}  // namespace pledger::wallet
