#include <gtest/gtest.h>

#include <random>

#include "testing/seeds.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(Spreading, TheLeaderCarriesNoBodyButItsOwn) {
  Story story(5);
  const ValidatorId leader = story.leader();
  size_t bytes_from_leader = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    if (from == leader) bytes_from_leader += bytes.size();
    return 1ms;
  });
  const ledger::Position before = story.status(leader).position;
  for (int sent = 0; sent < 200; ++sent) {
    story.cluster.call(story.follower(), story.transaction(), [](protocol::Reply) {});
  }
  story.loop.run_for(50ms);

  EXPECT_EQ(story.status(leader).position, before + 200);
  EXPECT_LT(bytes_from_leader, 200 * sizeof(ledger::Transaction) / 10);
}

TEST(Spreading, ABodyThatReachedOnlyTheLeaderOutlivesItsOrigin) {
  Story story(5);
  const ValidatorId leader = story.leader();
  const ValidatorId origin = story.follower();
  const ValidatorId other = story.follower(1);
  const ledger::Position before = story.status(other).position;
  bool has_left = false;
  story.cluster.set_network(
      [&](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
        if (from != origin || !is_a<BodyCopy>(bytes)) return 1ms;
        has_left = true;
        return to == leader ? std::optional(1ms) : std::nullopt;
      });
  story.cluster.call(origin, story.transaction(), [](protocol::Reply) {});
  ASSERT_TRUE(story.loop.run_until([&] { return has_left; }, 1s));
  story.cluster.kill(origin);

  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(other).position, before + 1);
  EXPECT_EQ(story.metric(other, "bodies_fetched_total"), 1);
}

TEST(Spreading, AnEntryCommitsOnlyOnceAMajorityHoldsItsBodies) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ledger::Transaction transaction = story.transaction();
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<BodyCopy>(bytes) ? std::nullopt : std::optional(1ms);
  });
  EXPECT_EQ(story.call(leader, transaction).answer, protocol::Answer::unknown);

  story.cluster.heal();
  EXPECT_TRUE(is_committed(story.call(leader, transaction)));
}

TEST(Spreading, TheOriginRemindsALeaderThatMissedItsBody) {
  Story story(3);
  const ValidatorId leader = story.leader();
  int copies_for_leader = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    const bool is_lost = to == leader && is_a<BodyCopy>(bytes) && ++copies_for_leader == 1;
    return is_lost ? std::nullopt : std::optional(1ms);
  });
  EXPECT_TRUE(is_committed(story.call(story.follower(), story.transaction())));
  EXPECT_EQ(copies_for_leader, 2);
}

TEST(Spreading, TheOriginHearsOfItsCommitWithoutWaitingForABroadcast) {
  Policy policy = tiny_policy();
  policy.order.pace_per_voter = 10ms;
  policy.order.heartbeat = 200ms;
  Story story(5, 2, policy);
  for (int sent = 0; sent < 10; ++sent) {
    story.loop.run_for(330ms);
    story.cluster.call(story.follower(), story.transaction(), [](protocol::Reply) {});
    const auto position_of = [&](ValidatorId id) { return story.status(id).position; };
    const ledger::Position before = position_of(story.leader());
    ASSERT_TRUE(story.loop.run_until([&] { return position_of(story.leader()) > before; }, 1s));
    story.loop.run_for(1ms);
    EXPECT_EQ(position_of(story.follower()), before + 1);
  }
}

TEST(Spreading, MemoryAndTheLogDoNotGrowWithTheLedger) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 40));
  for (ValidatorId id = 0; id < 3; ++id) {
    EXPECT_LT(story.metric(id, "body_bytes"), 5 * encoded_size(ledger::Transaction{}));
    EXPECT_LT(story.cluster.disk(id).list("log").value().size(), 8);
    EXPECT_GT(story.cluster.disk(id).list("log").value().size(), 0);
  }
}

TEST(Spreading, EveryRecordCommitsOnceOverANetworkThatLosesAndReorders) {
  for (const uint32_t seed : test_seeds(0, 5)) {
    Story story(5);
    const ledger::Position before = story.status(0).position;
    std::mt19937 random(seed);
    story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView) {
      return random() % 5 == 0 ? std::nullopt : std::optional(1ms * (random() % 30));
    });
    for (int sent = 0; sent < 20; ++sent) {
      const ledger::Transaction transaction = story.transaction();
      int tries = 0;
      while (!is_committed(story.call(random() % 5, transaction))) ASSERT_LT(++tries, 20);
    }
    story.cluster.heal();
    ASSERT_TRUE(story.settle());
    EXPECT_EQ(story.status(0).position, before + 20);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
