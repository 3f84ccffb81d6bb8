#include "base/slicer.h"

#include <gtest/gtest.h>

#include <vector>

namespace pledger {
namespace {

using namespace std::chrono_literals;

// Its time moves while a task runs.
struct BusyLoop final : Loop {
  Instant now() const override { return time; }
  uint64_t unix_time_ms() const override { return 0; }
  void post(Task task) override { after({}, std::move(task)); }
  void after(Duration delay, Task task) override {
    tasks.emplace_back(time + delay, std::move(task));
  }

  Instant time;
  std::deque<std::pair<Instant, Task>> tasks;
};

TEST(Slicer, JobsTakeTurnsAndShareAThirdOfTheLoop) {
  BusyLoop loop;
  Slicer slicer(loop);
  std::vector<std::pair<char, Duration>> slices;
  const std::function<void(char, int)> queue = [&](char job, int left) {
    slicer.run([&, job, left] {
      slices.emplace_back(job, loop.time.time_since_epoch());
      loop.time += 2ms;
      if (left > 1) queue(job, left - 1);
    });
  };
  queue('a', 2);
  queue('b', 2);
  for (; !loop.tasks.empty(); loop.tasks.pop_front()) {
    loop.time = std::max(loop.time, loop.tasks.front().first);
    loop.tasks.front().second();
  }
  EXPECT_EQ(slices, (decltype(slices){{'a', 0ms}, {'b', 6ms}, {'a', 12ms}, {'b', 18ms}}));
}

}  // namespace
}  // namespace pledger
