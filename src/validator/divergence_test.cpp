// A validator whose replay goes wrong must give no answer of its own, and take its peers' ledger.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "protocol/routes.h"
#include "validator/messages.h"
#include "validator/operator_command.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

ledger::Act sample_act(const Story& story) {
  ledger::Act act{{1, "nothing", {ledger::Script{ledger::sample::kContract}}}};
  for (uint32_t index = 0; index < 2; ++index) {
    act.endorsements.push_back(
        ledger::endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(index)));
  }
  return act;
}

TEST(Divergence, AValidatorThatDiffersFromTheMajorityStopsAndTakesTheirLedger) {
  const FixedVerdict faulty(false);
  Story story(3, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  story.restart_with(odd, faulty);
  // The odd one skips the first and keeps the act, which has no proof.
  story.cluster.call(story.leader(), story.transaction(), [](protocol::Reply) {});
  ASSERT_TRUE(is_committed(story.call(story.leader(), sample_act(story))));

  EXPECT_TRUE(story.loop.run_until([&] { return !story.status(odd).ready; }, 2s));
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.metric(odd, "restarts_total"), 1);
  EXPECT_EQ(story.metric(story.leader(), "restarts_total"), 0);
}

// It commits nothing more, so its peers leave its last seal behind, and forget it when they
// restart.
TEST(Divergence, AValidatorThatDiffersIsFoundOutThoughItsPeersHaveMovedOn) {
  const FixedVerdict faulty(false);
  Story story(3, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  story.restart_with(odd, faulty);
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SealClaim>(bytes) ? std::nullopt : std::optional(1ms);
  });
  story.cluster.call(story.leader(), story.transaction(), [](protocol::Reply) {});
  ASSERT_TRUE(is_committed(story.call(story.leader(), sample_act(story))));
  for (int seal = 0; seal < 3; ++seal) {
    story.loop.run_for(500ms);
    story.cluster.call(story.leader(), story.transaction(), [](protocol::Reply) {});
  }
  for (const ValidatorId sound : {(odd + 1) % 3, (odd + 2) % 3}) {
    story.loop.run_for(2s);
    story.cluster.kill(sound);
    story.cluster.start(sound);
  }
  story.loop.run_for(2s);
  ASSERT_LT(story.status(odd).seal, story.status((odd + 1) % 3).seal);

  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView) { return std::optional(1ms); });
  EXPECT_TRUE(story.settle());
  EXPECT_EQ(story.metric(odd, "restarts_total"), 1);
}

// Validator 0 is down, and holds a long history that an override with a false count has lost. The
// majority that ends the list has gone on with a short one.
void fork(Story& story) {
  Cluster& cluster = story.cluster;
  const ValidatorId rolled_back = cluster.size() / 2;
  const store::MemoryFileSystem image = cluster.disk(rolled_back);
  for (ValidatorId id = rolled_back + 1; id < cluster.size(); ++id) cluster.kill(id);
  ASSERT_TRUE(story.settle());
  ASSERT_TRUE(story.fill_seals(0, 30));
  story.loop.run_for(1s);
  for (ValidatorId id = 0; id <= rolled_back; ++id) cluster.kill(id);
  cluster.disk(rolled_back) = image;
  for (ValidatorId id = rolled_back; id < cluster.size(); ++id) {
    cluster.start(id);
    story.loop.run_for(100ms);
    const net::HttpRequest promise =
        lower_max_old_disks_request(cluster.ledger(), crypto::Signer(cluster.secrets(id).signer),
                                    story.status(id).challenge, 0);
    ASSERT_EQ(story.request(id, promise).status, 200);
  }
  ASSERT_TRUE(story.settle());
  ASSERT_TRUE(story.fill_seals(rolled_back, 3));
}

TEST(Divergence, AValidatorThatDiffersAndIsAheadTakesTheMajoritysLedger) {
  Story story(3);
  ASSERT_NO_FATAL_FAILURE(fork(story));
  const ledger::SealHash majoritys = story.status(2).seal_hash;
  story.cluster.start(0);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(0).seal_hash, majoritys);
  EXPECT_TRUE(story.fill_seals(0, 2));
}

TEST(Divergence, ABlankValidatorThatCopiesAWrongHistoryServesNoneOfIt) {
  Story story(5);
  ASSERT_NO_FATAL_FAILURE(fork(story));
  const ValidatorId leader = story.leader();
  story.cluster.disk(1) = {};
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const auto [low, high] = std::minmax(from, to);
    const bool is_linked = low > 1 || high == 1 || (low == 1 && high == leader);
    const bool is_sound_copy = to == 1 && from != 0 && is_a<SealCopies>(bytes);
    return is_linked && !is_sound_copy ? std::optional(1ms) : std::nullopt;
  });
  for (const ValidatorId id : {0, 1}) story.cluster.start(id);
  story.loop.run_for(15s);
  ASSERT_EQ(story.status(1).seal_hash, story.status(0).seal_hash);
  for (const ValidatorId id : {0, 1}) {
    EXPECT_EQ(story.get(id, protocol::feed_path({2})).status, 503);
  }
  story.cluster.heal();
  EXPECT_TRUE(story.settle());
}

TEST(Divergence, ASealThatWasFetchedFromOneThatDiffersIsNoSecondOpinion) {
  const FixedVerdict credulous(true);
  Story story(5, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  const ValidatorId late = story.follower(1);
  story.restart_with(odd, credulous);
  const ledger::SealNumber next = story.status(late).seal + 1;
  const auto is_hidden = [&](ValidatorId from, ValidatorId to, ByteView bytes) {
    return is_a<SealClaim>(bytes) || (to == late && from != odd && is_a<SealCopies>(bytes));
  };
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const bool is_lost = from == late || to == late || is_hidden(from, to, bytes);
    return is_lost ? std::nullopt : std::optional(1ms);
  });
  ledger::Transaction forged = story.transaction();
  forged.proof = story.transaction().proof;
  story.cluster.call(odd, forged, [](protocol::Reply) {});
  ASSERT_TRUE(story.fill_seals(story.leader(), 8));

  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    return is_hidden(from, to, bytes) ? std::nullopt : std::optional(1ms);
  });
  story.loop.run_for(15s);
  ASSERT_EQ(story.status(late).seal_hash, story.status(odd).seal_hash);
  ASSERT_NE(story.status(late).seal_hash, story.status(story.leader()).seal_hash);
  for (const ValidatorId id : {odd, late}) {
    EXPECT_NE(story.get(id, protocol::feed_path({next})).status, 200);
    EXPECT_FALSE(story.status(id).serving);
  }
  story.cluster.heal();
  EXPECT_TRUE(story.settle());
}

TEST(Divergence, AValidatorThatDiffersGivesNoReceiptSealOrConfirmationOfItsOwn) {
  const FixedVerdict credulous(true);
  for (const bool odd_leads : {false, true}) {
    Story story(3, ledger::kEveryValidatorVerifies);
    const ValidatorId odd = story.follower();
    story.restart_with(odd, credulous);
    if (odd_leads) {
      const ValidatorId old = story.leader();
      story.cluster.kill(old);
      story.loop.run_for(200ms);
      story.cluster.start(old);
      ASSERT_TRUE(story.settle());
    }
    ASSERT_EQ(story.leader() == odd, odd_leads);
    // Nobody compares seals, so it stays wrong throughout.
    story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
      return is_a<SealClaim>(bytes) ? std::nullopt : std::optional(1ms);
    });
    const ValidatorId sound = (odd + 1) % 3;
    const ledger::SealNumber next = story.status(sound).seal + 1;
    ledger::Transaction forged = story.transaction();
    forged.proof = story.transaction().proof;

    std::vector<Answer> answers;
    const auto note = [&](const protocol::Reply& reply) { answers.push_back(reply.answer); };
    story.cluster.call(odd, forged, note);
    story.loop.run_for(50ms);
    story.cluster.call(odd, protocol::Confirm{}, note);
    EXPECT_TRUE(is_committed(story.call(sound, story.transaction())));
    EXPECT_NE(story.get(odd, protocol::feed_path({next})).status, 200);
    story.loop.run_for(1s);
    ASSERT_EQ(story.status(odd).position, story.status(sound).position + 1);
    EXPECT_THAT(answers, ::testing::UnorderedElementsAre(Answer::unknown, Answer::unavailable));
    EXPECT_FALSE(story.status(odd).ready);

    // A wallet that is told of a seal that the others lack stops for good.
    ASSERT_NE(story.status(odd).seal_hash, story.status(sound).seal_hash);
    EXPECT_LT(story.call(odd, protocol::Confirm{}).seal, next);
    story.cluster.kill(odd);
    story.cluster.start(odd);
    story.loop.run_for(1s);
    EXPECT_LT(story.call(odd, protocol::Confirm{}).seal, next);
  }
}

TEST(Divergence, AWrongReceiptThatChangesNoSealIsWithheldToo) {
  const FixedVerdict credulous(true);
  Story story(3, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  story.restart_with(odd, credulous);
  ledger::Transaction forged = story.transaction();
  ASSERT_TRUE(is_committed(story.call(odd, forged)));
  forged.proof = story.transaction().proof;

  std::vector<Answer> answers;
  story.cluster.call(odd, forged,
                     [&](const protocol::Reply& reply) { answers.push_back(reply.answer); });
  story.loop.run_for(50ms);
  ASSERT_TRUE(story.fill_seals(story.leader(), 2));
  story.loop.run_for(2s);
  EXPECT_THAT(answers, ::testing::ElementsAre(Answer::unknown));
}

TEST(Divergence, AFollowerAsksNobodyToCrossCheckAReceiptUnlessTheLeadersMarkIsLost) {
  for (const bool is_lost : {false, true}) {
    Story story(5);
    const ValidatorId leader = story.leader();
    const ValidatorId origin = story.follower();
    size_t questions = 0;
    story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
      questions += from == origin && is_a<MarkWanted>(bytes);
      return is_lost && from == leader && is_a<Mark>(bytes) ? std::nullopt : std::optional(1ms);
    });
    EXPECT_TRUE(is_committed(story.call(origin, story.transaction())));
    EXPECT_EQ(questions > 0, is_lost);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
