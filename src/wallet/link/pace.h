// When to send a call again.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/loop.h"

namespace pledger::wallet {

enum class CallKind : uint8_t { confirm, record };

// A hedge is a second copy sent while the first is unanswered. It waits a multiple of the time that
// answers take just now, so one slow validator is passed over, and a slow cluster gets no more
// load.
class Pace {
 public:
  // `latency` counts from the sending of the copy that was answered.
  void on_answer(CallKind kind, Instant now, Duration latency);
  void on_busy(Instant now) { last_busy_ = now; }
  bool overloaded(Instant now) const;

  // While this many copies are unanswered.
  Duration hedge_delay(CallKind kind, Instant now, size_t copies) const;
  // After this a record's copy is taken for lost, and the next is a retry rather than a hedge.
  Duration lost_after(Instant now) const;
  // For a Confirm that began `age` ago, while no validator is known to answer.
  Duration search_delay(Instant now, Duration age) const;
  // After the call's n-th error, `unknown` or `unavailable`.
  static Duration retry_delay(uint32_t setbacks, Duration age);
  // After the call's n-th `busy`.
  static Duration busy_delay(uint32_t busy_answers);

 private:
  struct Sample {
    Instant at;
    Duration latency;
  };
  std::vector<Duration> sorted_latencies(CallKind kind, Instant now) const;
  Duration usual_latency(CallKind kind, Instant now) const;
  Duration first_hedge(CallKind kind, Instant now) const;

  std::array<std::vector<Sample>, 2> samples_;  // By kind, oldest first.
  std::optional<Instant> last_busy_;
};

}  // namespace pledger::wallet
