// How long single requests take, and where the time goes.
#pragma once

#include <array>
#include <deque>
#include <string_view>

#include "base/loop.h"

namespace pledger::wallet {

// Histograms of the requests that this wallet has answered. A file's rows are left out.
struct Waits {
  // Until a proof could start, then until one did that took the request, then until that was sent,
  // then until its receipt. The last is their sum.
  static constexpr std::array<std::string_view, 5> kStages{"start", "notes", "proof", "commit",
                                                           "all"};
  static constexpr std::array kBucketEndsS{0.01, 0.05, 0.15, 0.5, 1.1, 1.25,
                                           1.7,  2.6,  4.0,  8.0, 30.0};

  struct Histogram {
    std::array<uint64_t, kBucketEndsS.size() + 1> counts{};  // The last bucket has no end.
    Duration sum{};

    void add(Duration wait);
  };
  std::array<Histogram, kStages.size()> stages;
};

// Tells apart the time that a request waited for a start from the time that it was passed over.
class WaitMeter {
 public:
  explicit WaitMeter(Waits& waits) : waits_(waits) {}

  // A proof could start, and had space for more than the requests that it took, if any.
  void on_spare_start(Instant now);
  // The times are of the attempt that committed.
  void on_answer(Instant entered, Instant started, Instant sent, Instant now);

 private:
  Waits& waits_;
  std::deque<Instant> spare_starts_;
};

}  // namespace pledger::wallet
