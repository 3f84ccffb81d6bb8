#include <gtest/gtest.h>

#include <set>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr ValidatorId kValidators = 12;
constexpr int kRecords = 300;

// Without couriers, these validators could afford a batch only every 72 ms.
Policy short_of_cores() {
  Policy policy = tiny_policy();
  policy.cores_for_overhead = policy.least_cores_for_overhead = 0.05;
  return policy;
}

// Sends records 2 ms apart to each of `origins` in turn, and returns the waits of those that
// commit.
std::multiset<Duration> play(Story& story, const std::vector<ValidatorId>& origins) {
  std::multiset<Duration> waits;
  for (int sent = 0; sent < kRecords; ++sent) {
    story.cluster.call(origins[sent % origins.size()], story.transaction(),
                       [&, began = story.loop.now()](const protocol::Reply& reply) {
                         if (is_committed(reply)) waits.insert(story.loop.now() - began);
                       });
    story.loop.run_for(2ms);
  }
  story.loop.run_until([&] { return waits.size() == kRecords; }, 2s);
  return waits;
}

class Couriers : public ::testing::Test {
 protected:
  Couriers() {
    story.loop.run_for(1s);
    play(story, story.cluster.all());
  }

  Story story{kValidators, 2, short_of_cores()};
};

TEST_F(Couriers, BringTheBodiesOfManyOriginsInOneWrite) {
  const ValidatorId watched = story.leader();
  size_t bodies = 0;
  std::set<std::pair<ValidatorId, Instant>> writes;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (to == watched && is_a<BodyCopy>(bytes)) {
      ++bodies;
      writes.emplace(from, story.loop.now());
    }
    return 1ms;
  });
  EXPECT_EQ(play(story, story.cluster.all()).size(), kRecords);
  EXPECT_GT(bodies, 3 * writes.size());
  for (const ValidatorId id : story.cluster.all()) {
    EXPECT_EQ(story.metric(id, "bodies_fetched_total"), 0);
    EXPECT_EQ(story.metric(id, "bad_messages_total"), 0);
  }
}

TEST_F(Couriers, ThatLoseEveryBodyOnlyDelayIt) {
  int lost = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    if (!is_a<SignedBody>(bytes)) return std::optional<Duration>(1ms);
    ++lost;
    return std::optional<Duration>();
  });
  EXPECT_EQ(play(story, story.cluster.all()).size(), kRecords);
  EXPECT_GT(lost, 20);
  EXPECT_TRUE(story.settle());
}

TEST_F(Couriers, AreNeverFarAway) {
  const ValidatorId far = story.follower();
  int near_handed = 0;
  int far_handed = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (is_a<SignedBody>(bytes)) ++(from == far || to == far ? far_handed : near_handed);
    return from == far || to == far ? 40ms : 1ms;
  });
  story.loop.run_for(4s);
  EXPECT_EQ(play(story, story.cluster.all()).size(), kRecords);
  EXPECT_GT(near_handed, 100);
  EXPECT_EQ(far_handed, 0);
}

TEST_F(Couriers, OfOneSiteShareTheTurnsOfThoseFarAway) {
  const std::vector<ValidatorId> site{0, 1, 2, 3, 4};
  std::map<ValidatorId, int> handed_to;
  int handed = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (is_a<SignedBody>(bytes)) {
      ++handed_to[to];
      ++handed;
    }
    return (from < site.size()) == (to < site.size()) ? 1ms : 40ms;
  });
  story.loop.run_for(4s);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(play(story, site).size(), kRecords);
  EXPECT_GT(handed, 100);
  for (const auto& [courier, count] : handed_to) EXPECT_LT(count, handed * 0.45) << courier;
}

// Its word counts as one operator's, so a courier that passed these on would help to admit them.
TEST_F(Couriers, PassOnNoBodyThatTheyHaveNotChecked) {
  const ValidatorId liar = story.follower(0);
  const ValidatorId courier = story.follower(1);
  const BodyRules rules(story.cluster.genesis().charter);
  const Bytes batch = encode(Batch{1, {story.transaction()}});
  const std::vector unsigned_by{Attestation{liar}, Attestation{story.follower(2)}};
  const SharedBody forged = std::make_shared<Body>(batch, unsigned_by);
  BodyId good_id;
  int forged_copies = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    if (const auto* copy = std::get_if<BodyCopy>(&message)) {
      copy->body->batch == batch ? void(++forged_copies) : void(good_id = copy->id);
    }
    return 1ms;
  });
  ASSERT_TRUE(is_committed(story.call(liar, story.transaction())));
  for (const BodyId& id : {id_of(rules.hash_of(batch), unsigned_by), good_id}) {
    story.cluster.node(courier).receive(liar, *encode_message(SignedBody{id, forged}));
  }
  story.loop.run_for(1s);
  EXPECT_EQ(forged_copies, 0);
  EXPECT_EQ(story.metric(courier, "bad_messages_total"), 1);
}

TEST(WithCoresToSpare, OriginsSpreadTheirOwnBodies) {
  Story story(kValidators);
  story.loop.run_for(1s);
  EXPECT_EQ(play(story, story.cluster.all()).size(), kRecords);
  EXPECT_EQ(story.metric(story.follower(), "bodies_handed_over_total"), 0);
}

}  // namespace
}  // namespace pledger::validator::testing
