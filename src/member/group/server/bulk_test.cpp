// Bulk on a padded link holds up nothing small, and still fills the link.
#include <gtest/gtest.h>

#include <algorithm>

#include "group/server/padded_link.h"
#include "testing/virtual_loop.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

class Bulk : public ::testing::Test {
 protected:
  static constexpr size_t kFrameBytes = 128 << 10;

  void carry(Bytes cell) {
    free_at =
        std::max(free_at, loop.now()) + time_for_each_kb * static_cast<int64_t>(cell.size() >> 10);
    loop.after(free_at - loop.now() + one_way,
               [this, cell = std::move(cell)] { receiver.receive(cell); });
  }

  void on_frame(ByteView frame) {
    frame.size() == kFrameBytes ? large.push_back(frame[0]) : void(++small);
  }

  void send_log(int frames) {
    for (int frame = 0; frame < frames; ++frame) sender.send_when_room(Bytes(kFrameBytes, frame));
  }

  void upload() {
    while (sender.has_room()) sender.send(Bytes(kFrameBytes));
    loop.after(1ms, [this] { upload(); });
  }

  bool small_frame_comes_within(Duration time) {
    const int before = small;
    return loop.run_until([&] { return small > before; }, time);
  }

  testing::VirtualLoop loop;
  Duration time_for_each_kb = 820us;  // 10 Mbit/s.
  Duration one_way = 50ms;
  Instant free_at;
  std::vector<uint8_t> large;
  int small = 0;
  PaddedLink sender{
      loop, {std::bind_front(&Bulk::carry, this), [](ByteView) {}, [] {}, [] {}}, 1 << 10};
  PaddedLink receiver{loop,
                      {[this](Bytes cell) {
                         loop.after(one_way,
                                    [this, cell = std::move(cell)] { sender.receive(cell); });
                       },
                       std::bind_front(&Bulk::on_frame, this), [] {}, [] {}},
                      1 << 10};
};

TEST_F(Bulk, ACallPassesALongLogThatStillFillsTheLinkAndKeepsItsOrder) {
  send_log(100);  // Ten and a half seconds of the link.
  for (int call = 0; call < 8; ++call) {
    sender.send(Bytes(100));
    ASSERT_TRUE(small_frame_comes_within(1s)) << call;
  }
  ASSERT_LT(large.size(), 100U);
  EXPECT_TRUE(loop.run_until([&] { return large.size() == 100; }, 8s));
  EXPECT_TRUE(std::ranges::is_sorted(large));
}

TEST_F(Bulk, AVotePassesAnUpload) {
  upload();
  for (int vote = 0; vote < 20; ++vote) {
    loop.run_for(500ms);
    sender.send_when_room(Bytes(100));
    ASSERT_TRUE(small_frame_comes_within(700ms)) << vote;
  }
}

TEST_F(Bulk, AWideAndLongLinkIsSoonFull) {
  time_for_each_kb = 20us;  // 50 MB/s, so it needs a second.
  one_way = 100ms;
  send_log(400);
  EXPECT_TRUE(loop.run_until([&] { return large.size() == 400; }, 4s));
}

}  // namespace
}  // namespace pledger::group
