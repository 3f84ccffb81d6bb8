#include "fanout/reply_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "testing/virtual_loop.h"

namespace pledger::fanout {
namespace {

using namespace std::chrono_literals;

using Age = ReplyPacer::Age;

constexpr size_t kSealBytes = 120'000;

class ReplyPacerTest : public ::testing::Test {
 protected:
  struct Sent {
    Duration wait;
    uint32_t bytes_per_s = 0;
  };

  // What is sent of one seal within `span`.
  std::vector<Sent> publish(size_t subscribers, size_t bytes, Duration span) {
    const net::SharedBytes seal = net::share(Bytes(bytes));
    const auto sent = std::make_shared<std::vector<Sent>>();
    for (size_t count = 0; count < subscribers; ++count) {
      pacer_.send(Age::newest, {.body = {seal}},
                  {[this, sent, start = loop_.now()](const net::HttpReply& reply) {
                    sent->push_back({loop_.now() - start, reply.bytes_per_s});
                  }});
    }
    loop_.run_for(span);
    return *sent;
  }

  void follow_for_ten_seconds(size_t subscribers) {
    for (int seal = 0; seal < 40; ++seal) publish(subscribers, kSealBytes, 250ms);
  }

  // By each of a crowd that is behind, while 40 seals close.
  size_t seals_read_in_ten_seconds(size_t crowd) {
    const net::SharedBytes seal = net::share(Bytes(kSealBytes));
    const uint64_t before = pacer_.bytes_sent();
    for (int closed = 0; closed < 40; ++closed) {
      for (size_t ask = 0; ask < 4 * crowd; ++ask)
        pacer_.offer(Age::older, {.body = {seal}}, {[](const net::HttpReply&) {}});
      publish(1, kSealBytes, 250ms);
    }
    return (pacer_.bytes_sent() - before) / kSealBytes / crowd;
  }

  pledger::testing::VirtualLoop loop_;
  ReplyPacer pacer_{loop_, {}};
};

TEST_F(ReplyPacerTest, SpreadsASteadyCrowdEvenlyAndInTimeForTheNextSeal) {
  follow_for_ten_seconds(100);
  const std::vector<Sent> sent = publish(100, kSealBytes, 250ms);
  ASSERT_EQ(sent.size(), 100);
  for (size_t at = 2; at < sent.size(); ++at) {
    const Duration gap = sent[at].wait - sent[at - 1].wait;
    const auto sending = 1.0s * kSealBytes / sent[at].bytes_per_s;
    EXPECT_GE(gap, 2ms);
    EXPECT_GE(sending, gap);
    EXPECT_LT(sent[at].wait + sending, 250ms);
  }
}

TEST_F(ReplyPacerTest, ALargeSealTakesLongerInsteadOfMoreOfTheLink) {
  follow_for_ten_seconds(100);
  const uint32_t usual = publish(100, kSealBytes, 250ms).front().bytes_per_s;
  const std::vector<Sent> sent = publish(100, kSealBytes * 7 / 5, 1s);
  ASSERT_EQ(sent.size(), 100);
  for (const Sent& one : sent) EXPECT_LT(one.bytes_per_s, 1.1 * usual);
}

TEST_F(ReplyPacerTest, ASuddenCrowdWaitsNoLongerThanTheLimit) {
  const std::vector<Sent> sent = publish(1000, kSealBytes, 1s);
  ASSERT_EQ(sent.size(), 1000);
  EXPECT_LE(sent.back().wait, ReplyPacer::kLongestWait);
}

TEST_F(ReplyPacerTest, LeavesThePacketsOfAFastLinkUnspaced) {
  follow_for_ten_seconds(1000);
  const std::vector<Sent> sent = publish(1000, kSealBytes, 250ms);
  ASSERT_EQ(sent.size(), 1000);
  for (const Sent& one : sent) EXPECT_EQ(one.bytes_per_s, 0);
}

TEST_F(ReplyPacerTest, ACrowdThatHasFallenBehindGainsOnTheLedgerAndTakesNoMoreOfTheLink) {
  constexpr size_t kCrowd = 200;
  follow_for_ten_seconds(kCrowd);
  for (int round = 0; round < 3; ++round) {
    const size_t read = seals_read_in_ten_seconds(kCrowd);
    EXPECT_GT(read, 40);
    EXPECT_LE(read, 47);  // The headroom over the demand just after a seal.
  }
}

TEST_F(ReplyPacerTest, HardlyDelaysAFew) {
  const std::vector<Sent> sent = publish(2, kSealBytes, 1s);
  EXPECT_EQ(sent.at(0).wait, 0ms);
  EXPECT_LT(sent.at(1).wait, 10ms);
  EXPECT_EQ(sent.at(1).bytes_per_s, 0);
}

TEST_F(ReplyPacerTest, TwoRelaysThatAskOneValidatorForALargeSealBothGetItWellBeforeTheNext) {
  EXPECT_LE(publish(2, 50 * kSealBytes, 1s).at(1).wait, 50ms);
}

class SlowLinkTest : public ::testing::Test {
 protected:
  void ask(Age age, bool stays = true) {
    if (!pacer_.has_room_for(age)) return statuses_[age].push_back(0);
    pacer_.send(
        age, {.body = {net::share(Bytes(kSealBytes))}},
        {[this, age](const net::HttpReply& reply) { statuses_[age].push_back(reply.status); },
         [stays] { return stays; }});
  }

  pledger::testing::VirtualLoop loop_;
  ReplyPacer pacer_{loop_, {.link_bytes_per_s = 100 * kSealBytes, .busy_status = 429}};
  std::map<Age, std::vector<unsigned>> statuses_;  // 0 for one that found no room.
};

TEST_F(SlowLinkTest, TheNewestSealsTakeTheWholeLinkAndOlderOnesAreToldSo) {
  ask(Age::older);
  for (int round = 0; round < 20; ++round) {
    for (int reader = 0; reader < 30; ++reader) ask(Age::newest);
    loop_.run_for(250ms);
  }
  EXPECT_NEAR(std::ranges::count(statuses_[Age::newest], 200), 500, 2);
  EXPECT_GT(std::ranges::count(statuses_[Age::newest], 0), 0);
  EXPECT_EQ(statuses_[Age::older], std::vector<unsigned>{429});
}

TEST_F(SlowLinkTest, AReaderThatHasLeftCostsNothing) {
  for (int reader = 0; reader < 40; ++reader) ask(Age::newest, false);
  ask(Age::older);
  loop_.run_for(1ms);
  EXPECT_EQ(statuses_[Age::older], std::vector<unsigned>{200});
  EXPECT_EQ(pacer_.bytes_sent(), kSealBytes);
}

}  // namespace
}  // namespace pledger::fanout
