#pragma once

#include <algorithm>
#include <deque>

#include "base/alarm.h"

namespace pledger {

// Runs the slices of all a loop's long jobs in turn, and rests after each for twice as long as it
// took. So however many jobs there are, they get a third of the loop, and another task waits for
// one slice at most. A job queues its next slice from the last. Destroying this drops the rest.
class Slicer {
 public:
  // How many rows a slice should take, if each costs a look in the store or a JSON view.
  static constexpr size_t kRows = 128;

  explicit Slicer(Loop& loop) : loop_(loop), alarm_(loop, [this] { run_next(); }) {}

  void run(Task slice) {
    slices_.push_back(std::move(slice));
    if (slices_.size() == 1) alarm_.ring_by(rests_until_);
  }

 private:
  static constexpr Duration kLeastRest = std::chrono::microseconds(100);

  // The slice stays in the queue while it runs, so that `run` does not set the alarm meanwhile.
  void run_next() {
    const Instant start = loop_.now();
    std::exchange(slices_.front(), nullptr)();
    slices_.pop_front();
    rests_until_ = loop_.now() + std::max(kLeastRest, 2 * (loop_.now() - start));
    if (!slices_.empty()) alarm_.ring_by(rests_until_);
  }

  Loop& loop_;
  std::deque<Task> slices_;
  Instant rests_until_;
  Alarm alarm_;
};

}  // namespace pledger
