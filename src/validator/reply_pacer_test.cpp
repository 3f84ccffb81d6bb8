#include "validator/reply_pacer.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

std::vector<Duration> waits_of(size_t replies, size_t bytes) {
  pledger::testing::VirtualLoop loop;
  ReplyPacer pacer(loop);
  const net::SharedBytes seal = net::share(Bytes(bytes));
  std::vector<Duration> waits;
  for (size_t sent = 0; sent < replies; ++sent) {
    pacer.send({.body = {seal}},
               [&](const net::HttpReply&) { waits.push_back(loop.now().time_since_epoch()); });
  }
  loop.run_for(1s);
  return waits;
}

TEST(ReplyPacer, SpreadsACrowdEvenlyAndInTimeForTheNextSeal) {
  const std::vector<Duration> waits = waits_of(100, 120'000);
  ASSERT_EQ(waits.size(), 100);
  for (size_t at = 1; at < waits.size(); ++at) EXPECT_GE(waits[at] - waits[at - 1], 2ms);
  EXPECT_LE(waits.back(), ReplyPacer::kLongestWait);
}

TEST(ReplyPacer, HardlyDelaysAFew) {
  const std::vector<Duration> waits = waits_of(2, 120'000);
  EXPECT_EQ(waits.at(0), 0ms);
  EXPECT_LT(waits.at(1), 10ms);
}

}  // namespace
}  // namespace pledger::validator
