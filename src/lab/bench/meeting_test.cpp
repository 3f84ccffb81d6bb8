#include "bench/meeting.h"

#include <gtest/gtest.h>

#include <future>

#include "net/ports.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;

class MeetingTest : public ::testing::Test {
 protected:
  auto arrive(uint32_t driver) { return std::async(std::launch::async, meet, meeting, driver); }

  net::ReservedPorts port = net::ReservedPorts::reserve(1).value();
  Meeting meeting{{"127.0.0.1", port.first()}, net::make_authority("office"), 3};
};

TEST_F(MeetingTest, AllGetOneStartAfterTheLastHasCome) {
  auto early = arrive(1);
  auto host = arrive(0);
  EXPECT_EQ(host.wait_for(300ms), std::future_status::timeout);

  const auto last_came = std::chrono::system_clock::now();
  const auto start = arrive(2).get().value();

  EXPECT_GT(start, last_came);
  EXPECT_EQ(early.get().value(), start);
  EXPECT_EQ(host.get().value(), start);
}

TEST_F(MeetingTest, ADriverThatAsksSeldomIsStillTold) {
  meeting.drivers = 2;
  meeting.patience = 20s;
  auto host = arrive(0);
  meeting.check_others =
      []() -> Result<> {  // It runs between two asks, as a far one's handshake would.
    std::this_thread::sleep_for(1600ms);
    return {};
  };

  const auto told = arrive(1).get();

  ASSERT_TRUE(told);
  EXPECT_EQ(host.get().value(), *told);
}

TEST_F(MeetingTest, NobodyStartsWhileADriverIsMissing) {
  meeting.patience = 500ms;
  auto guest = arrive(1);

  EXPECT_EQ(arrive(0).get().error().code, "not_ready");
  EXPECT_EQ(guest.get().error().code, "not_ready");
}

}  // namespace
}  // namespace pledger::bench
