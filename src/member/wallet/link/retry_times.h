// When to send a call again.
#pragma once

#include <vector>

#include "wallet/link/times.h"

namespace pledger::wallet {

enum class CallKind : uint8_t { confirm, record };

// The median of the last few.
class Latencies {
 public:
  void add(Instant now, Duration latency);
  // Zero if the newest is older than `life`.
  Duration usual(Instant now, Duration life) const;

 private:
  std::vector<Duration> samples_;  // Oldest first.
  Duration median_{};
  Instant newest_;
};

// A hedge is a second copy sent while the first is unanswered. It waits a multiple of the time that
// answers take just now, so one slow validator is passed over, and a slow or distant cluster gets
// no more load.
class RetryTimes {
 public:
  // `latency` counts from the sending of the copy that was answered.
  void on_answer(CallKind kind, Instant now, Duration latency);
  // A validator has said how long its records take just now.
  void on_told_wait(Instant now) { told_wait_at_ = now; }

  // No answer can come sooner than this, since a majority of the validators is so far away.
  void set_least_wait(Duration least) { least_wait_ = std::min(least, kStall / 3); }

  // While this many copies are unanswered, and the newest should take `expected`.
  Duration record_hedge(Instant now, Duration expected, size_t copies) const;
  Duration confirm_hedge(Instant now, size_t copies) const;
  // After this a record's copy is taken for lost, and the next is a retry rather than a hedge.
  Duration lost_after(Instant now) const;
  // For a Confirm that began `age` ago, while no validator is known to answer.
  Duration search_delay(Instant now, Duration age) const;
  // After the call's n-th error, `unknown` or `unavailable`.
  static Duration retry_delay(uint32_t failures, Duration age);
  // After the call's n-th `busy`.
  static Duration busy_delay(uint32_t busy_answers, Duration age, Duration pace);
  // After either, while the links between regions are full.
  static Duration delay_for_full_links(Duration age);

 private:
  Latencies records_;
  Latencies confirms_;
  Duration least_wait_{};
  Instant told_wait_at_ = Instant::min();
};

}  // namespace pledger::wallet
