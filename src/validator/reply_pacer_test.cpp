#include "validator/reply_pacer.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

struct Sent {
  Duration wait;
  uint32_t bytes_per_s = 0;
};

std::vector<Sent> pace(size_t replies, size_t bytes) {
  pledger::testing::VirtualLoop loop;
  ReplyPacer pacer(loop);
  const net::SharedBytes seal = net::share(Bytes(bytes));
  std::vector<Sent> sent;
  for (size_t count = 0; count < replies; ++count) {
    pacer.send({.body = {seal}}, [&](const net::HttpReply& reply) {
      sent.push_back({loop.now().time_since_epoch(), reply.bytes_per_s});
    });
  }
  loop.run_for(1s);
  return sent;
}

TEST(ReplyPacer, SpreadsACrowdEvenlyAndInTimeForTheNextSeal) {
  constexpr size_t kBytes = 120'000;
  const std::vector<Sent> sent = pace(100, kBytes);
  ASSERT_EQ(sent.size(), 100);
  for (size_t at = 1; at < sent.size(); ++at) {
    const Duration gap = sent[at].wait - sent[at - 1].wait;
    const auto sending = 1.0s * kBytes / sent[at].bytes_per_s;
    EXPECT_GE(gap, 2ms);
    EXPECT_GE(sending, gap);
    EXPECT_LT(sent[at].wait + sending, 250ms);
  }
}

TEST(ReplyPacer, HardlyDelaysAFew) {
  const std::vector<Sent> sent = pace(2, 120'000);
  EXPECT_EQ(sent.at(0).wait, 0ms);
  EXPECT_LT(sent.at(1).wait, 10ms);
  EXPECT_EQ(sent.at(1).bytes_per_s, 0);
}

}  // namespace
}  // namespace pledger::validator
