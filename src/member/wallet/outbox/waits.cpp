#include "wallet/outbox/waits.h"

#include <algorithm>

namespace pledger::wallet {

void Waits::Histogram::add(Duration wait) {
  const double wait_s = std::chrono::duration<double>(wait).count();
  ++counts[std::ranges::lower_bound(kBucketEndsS, wait_s) - kBucketEndsS.begin()];
  sum += wait;
}

void WaitMeter::on_spare_start(Instant now) {
  // A request that outwaits so many has the time before them counted as waiting for a start.
  constexpr size_t kRemembered = 1024;
  if (spare_starts_.size() == kRemembered) spare_starts_.pop_front();
  spare_starts_.push_back(now);
}

void WaitMeter::on_answer(Instant entered, Instant started, Instant sent, Instant now) {
  const auto spare = std::ranges::lower_bound(spare_starts_, entered);
  const Instant chance = spare != spare_starts_.end() ? std::min(*spare, started) : started;
  const std::array times{chance - entered, started - chance, sent - started, now - sent,
                         now - entered};
  for (size_t stage = 0; stage < times.size(); ++stage) waits_.stages[stage].add(times[stage]);
}

}  // namespace pledger::wallet
