#include <gmock/gmock.h>
#include <sys/resource.h>

#include <filesystem>
#include <future>

#include "net/event_loop.h"
#include "net/worker_pool.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;

TEST(EventLoop, ATimerRunsOnlyWhileItIsKeptAndMayOutliveTheLoop) {
  std::vector<int> order;
  std::promise<void> finished;
  std::array<Timer, 3> timers;
  EventLoop loop("test");
  loop.call([&] {
    // The first two are due together, so the second is already queued when it is dropped.
    timers[0] = loop.start_timer(-2s, [&] {
      order.push_back(1);
      timers[0] = timers[1] = nullptr;
    });
    timers[1] = loop.start_timer(-1s, [&] { order.push_back(2); });
    timers[2] = loop.start_timer(1h, [&] { order.push_back(3); });
    std::ignore = loop.start_timer(1ms, [&] { order.push_back(4); });
    loop.after(5ms, [&] { finished.set_value(); });
  });
  finished.get_future().wait();
  EXPECT_THAT(order, ::testing::ElementsAre(1));
}

TEST(EventLoop, KnowsItsLagBothBeforeAndAfterALateTimerRuns) {
  std::promise<Duration> after;
  EventLoop loop("test");
  loop.call([&] {
    loop.after(1ms, [&] { after.set_value(loop.lag()); });
    std::this_thread::sleep_for(501ms);
    EXPECT_GE(loop.lag(), 500ms);
  });
  EXPECT_GE(after.get_future().get(), 250ms);
}

TEST(EventLoop, ADroppedTimerFreesItsTaskWithoutWaitingForItsTime) {
  std::promise<void> freed;
  EventLoop loop("test");
  loop.call([&] {
    const std::shared_ptr<void> held(nullptr, [&](void*) { freed.set_value(); });
    std::ignore = loop.start_timer(1h, [held] {});
  });
  EXPECT_EQ(freed.get_future().wait_for(1min), std::future_status::ready);
}

TEST(EventLoop, DoesNotWakeForADroppedTimer) {
  const auto sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  EventLoop loop("test");
  long fewest = LONG_MAX;  // A lock or a page may put it to sleep too.
  for (int round = 0; round < 5; ++round) {
    std::promise<long> slept;
    loop.post([&] {
      std::ignore = loop.start_timer(20ms, [] {});
      loop.after(40ms, [&, before = sleeps()] { slept.set_value(sleeps() - before); });
    });
    fewest = std::min(fewest, slept.get_future().get());
  }
  EXPECT_LE(fewest, 1);
}

TEST(EventLoop, RunsPostedTasksInOrderAndTimersByDeadline) {
  std::vector<int> order;
  std::promise<void> finished;
  EventLoop loop("test");
  loop.call([&] {
    loop.after(1h, [&] { order.push_back(4); });
    loop.after(20ms, [&] {
      order.push_back(3);
      finished.set_value();
    });
    loop.post([&] { order.push_back(1); });
    loop.post([&] { order.push_back(2); });
  });
  finished.get_future().wait();
  loop.stop();
  loop.post([&] { order.push_back(5); });
  loop.call([&] { order.push_back(6); });
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 3, 6));
}

TEST(EventLoop, OneThatRestsStillRunsEveryTaskAndTimerAndStops) {
  std::promise<int> finished;
  int count = 0;
  EventLoop loop("test", 2ms);
  for (int posted = 0; posted < 10; ++posted) loop.call([&] { ++count; });
  loop.after(5ms, [&] { finished.set_value(count); });
  EXPECT_EQ(finished.get_future().get(), 10);
}

TEST(WorkerPool, LowPriorityTouchesOnlyItsOwnThreads) {
  const int before = getpriority(PRIO_PROCESS, 0);
  std::promise<int> niceness;
  EventLoop loop("test");
  WorkerPool pool("test", 2, Priority::low);
  offload(
      pool, loop, [] { return getpriority(PRIO_PROCESS, 0); },
      [&](int seen) { niceness.set_value(seen); });
  EXPECT_EQ(niceness.get_future().get(), std::min(before + 10, 19));
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), before);
}

// A loop could not tell anyone that there was none left.
TEST(EventLoop, ItsFirstTimerNeedsNoNewDescriptor) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  std::promise<void> finished;
  EventLoop loop("test");
  const auto before = count_descriptors();
  loop.call([&] { loop.after(1ms, [&] { finished.set_value(); }); });
  finished.get_future().wait();
  EXPECT_EQ(count_descriptors(), before);
}

}  // namespace
}  // namespace pledger::net
