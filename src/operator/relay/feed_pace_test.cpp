#include "relay/feed_pace.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;
using enum fanout::ReplyPacer::Age;

class FeedPaceTest : public ::testing::Test {
 protected:
  static constexpr double kLinkBytesPerS = 400'000;

  // Each is a percentage of the link.
  struct Demand {
    int scans = 0;
    int details = 0;
    int older = 0;
  };

  // Returns the slowest pace of that time.
  Duration run(Duration span, const Demand& demand) {
    Duration slowest{};
    for (int seal = 0; seal < span / 250ms; ++seal) {
      for (const auto& [age, count] : {std::pair(newest, demand.scans),
                                       {newest_details, demand.details},
                                       {older, demand.older}}) {
        for (int reader = 0; reader < count; ++reader) {
          replies.offer(age, {.body = {file}}, {[this, age](const net::HttpReply& reply) {
                          refused_scans += age == newest && reply.status != 200 ? 1 : 0;
                        }});
        }
      }
      loop.run_for(250ms);
      slowest = std::max(slowest, pace.get(loop.now()));
    }
    return slowest;
  }

  testing::VirtualLoop loop;
  net::SharedBytes file = net::share(Bytes(1000));
  fanout::ReplyPacer replies{loop, {.link_bytes_per_s = kLinkBytesPerS}};
  FeedPace pace{replies, kLinkBytesPerS};
  int refused_scans = 0;
};

TEST_F(FeedPaceTest, AFeedThatDoesNotFitRaisesThePaceUntilItDoes) {
  EXPECT_EQ(run(10s, {.scans = 70, .details = 7}), 0s);
  EXPECT_GT(run(4s, {.scans = 130, .details = 13}), 500ms);
  run(7s, {.scans = 30, .details = 3});
  EXPECT_EQ(pace.get(loop.now()), 0s);
}

TEST_F(FeedPaceTest, WalletsThatRestartTogetherSlowNobodyElse) {
  run(1min, {.scans = 55, .details = 6});
  EXPECT_EQ(run(30s, {.scans = 55, .details = 60, .older = 200}), 0s);
  EXPECT_EQ(refused_scans, 0);
}

TEST_F(FeedPaceTest, BanksThatAlwaysReadMostOfTheFeedCountInTheEnd) {
  EXPECT_GT(run(5min, {.scans = 40, .details = 80}), 500ms);
}

}  // namespace
}  // namespace pledger::relay
