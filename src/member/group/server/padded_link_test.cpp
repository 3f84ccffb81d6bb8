#include "group/server/padded_link.h"

#include <gtest/gtest.h>

#include <random>

#include "testing/virtual_loop.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCellBytes = 8 << 10;

struct WatchedLink {
  explicit WatchedLink(testing::VirtualLoop& loop)
      : sender(loop,
               {[this, &loop](Bytes cell) {
                  seen.emplace_back(loop.now(), cell.size());
                  if (const std::optional<Duration> delay = delay_of_cell())
                    loop.after(*delay, [this, cell = std::move(cell)] { receiver.receive(cell); });
                },
                [](ByteView) {}, [] {}, [this] { ++breaks_at_sender; }},
               kCellBytes),
        receiver(loop,
                 {[this](const Bytes& cell) { sender.receive(cell); },
                  [this](ByteView frame) { frames.push_back(to_bytes(frame)); }, [] {},
                  [this] { ++breaks_at_receiver; }},
                 kCellBytes) {}

  PaddedLink sender;
  PaddedLink receiver;
  std::function<std::optional<Duration>()> delay_of_cell = [] { return Duration{}; };  // Or lost.
  std::vector<std::pair<Instant, size_t>> seen;
  std::vector<Bytes> frames;
  int breaks_at_sender = 0;
  int breaks_at_receiver = 0;
};

TEST(PaddedLink, AWatcherSeesTheSameWhetherOrNotAMemberActs) {
  testing::VirtualLoop loop;
  WatchedLink idle(loop);
  WatchedLink used(loop);
  for (const size_t bytes : {40, 2800, 4100, 15'000}) {
    loop.run_for(113ms);
    used.sender.send(Bytes(bytes, 1));
  }
  loop.run_for(2 * PaddedLink::kTick);
  EXPECT_EQ(used.frames.size(), 4U);
  EXPECT_EQ(used.seen, idle.seen);
}

TEST(PaddedLink, ABusySpellWaitsForNoTick) {
  testing::VirtualLoop loop;
  WatchedLink link(loop);
  link.sender.send(Bytes(3 << 20, 1));
  loop.run_for(1ms);
  EXPECT_EQ(link.frames.size(), 1U);
  EXPECT_EQ(link.sender.waiting_bytes(), 0U);
}

TEST(PaddedLink, ANarrowLinkIsNotFilledWithPadding) {
  testing::VirtualLoop loop;
  WatchedLink link(loop);
  Duration time_for_each_kb = 5ms;
  Instant free_at = loop.now();
  link.delay_of_cell = [&] {
    const auto kb = static_cast<int64_t>(link.seen.back().second >> 10);
    free_at = std::max(free_at, loop.now()) + time_for_each_kb * kb;
    return free_at - loop.now();
  };
  loop.run_for(10s);
  link.sender.send(Bytes(100, 1));
  loop.run_for(50ms);
  EXPECT_EQ(link.frames.size(), 1U);
  time_for_each_kb = {};
  loop.run_for(40s);
  EXPECT_EQ(link.seen.back().second, kCellBytes);
}

TEST(PaddedLink, FramesArriveWholeAndInOrderThoughCellsOvertakeEachOther) {
  testing::VirtualLoop loop;
  std::mt19937 dice(1);
  WatchedLink link(loop);
  link.delay_of_cell = [&] { return 1ms * (dice() % 900); };
  std::vector<Bytes> sent;
  for (int index = 0; index < 250; ++index) {
    link.sender.send(sent.emplace_back(1 + dice() % (4 * kCellBytes), index));
    loop.run_for(1ms * (dice() % 60));
  }
  loop.run_for(2s);
  EXPECT_EQ(link.frames, sent);
  EXPECT_EQ(link.breaks_at_sender + link.breaks_at_receiver, 0);
}

TEST(PaddedLink, ALostCellBreaksItOnceAtEachEndAndNoFrameIsSpliced) {
  testing::VirtualLoop loop;
  WatchedLink link(loop);
  int cells = 0;
  link.delay_of_cell = [&] { return ++cells == 2 ? std::nullopt : std::optional<Duration>(1ms); };
  link.sender.send(Bytes(5 * kCellBytes, 1));
  link.sender.send(Bytes(10, 2));
  loop.run_for(10s);
  link.sender.send(Bytes(10, 3));
  loop.run_for(1s);
  EXPECT_EQ(link.frames, std::vector<Bytes>(1, Bytes(10, 3)));
  EXPECT_EQ(std::pair(link.breaks_at_sender, link.breaks_at_receiver), std::pair(1, 1));
}

}  // namespace
}  // namespace pledger::group
