// A validator whose replay goes wrong gives no answer of its own, halts, and keeps what it has.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "protocol/routes.h"
#include "validator/messages.h"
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

// It stays halted over a restart, with its own seal, until its operator gives it an empty folder.
void expect_halt_until_replaced(Story& story, ValidatorId odd) {
  ASSERT_TRUE(story.loop.run_until([&] { return story.saved_rivals(odd).has_value(); }, 5s));
  story.cluster.kill(odd);
  story.cluster.start(odd);
  story.loop.run_for(100ms);
  for (const ValidatorId id : story.cluster.all())
    EXPECT_EQ(story.status(id).has_diverged, id == odd);
  const ledger::Rivals rivals = story.saved_rivals(odd).value();
  const ledger::SealHash own =
      hash_of(store::Archive::open(story.cluster.disk(odd)).value()->header(rivals.number).value());
  EXPECT_EQ(hash_in(rivals.one, rivals.number), own);
  EXPECT_NE(hash_in(rivals.other, rivals.number).value(), own);
  EXPECT_EQ(story.get(odd, protocol::feed_path({1})).status, 503);

  story.cluster.kill(odd);
  story.cluster.disk(odd) = {};
  story.cluster.start(odd);
  EXPECT_TRUE(story.settle());
}

TEST(Divergence, AValidatorThatDiffersFromTheMajorityHalts) {
  const FixedVerdict faulty(false);
  Story story(3, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  story.restart_with(odd, faulty);
  // The odd one skips the first and keeps the act, which has no proof.
  story.cluster.call(story.leader(), story.transaction(), [](protocol::Reply) {});
  ASSERT_TRUE(is_committed(story.call(story.leader(), sample_act(story))));

  EXPECT_TRUE(story.loop.run_until([&] { return !story.status(odd).ready; }, 2s));
  expect_halt_until_replaced(story, odd);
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
    return is_a<ChainCopy>(bytes) ? std::nullopt : std::optional(1ms);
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
  expect_halt_until_replaced(story, odd);
}

TEST(Divergence, RivalCertificatesHaltEveryValidatorWithEvidence) {
  for (const size_t further : {0, 30}) {
    Story story(5);
    const ledger::SealNumber fork = story.fork(0, 3);
    const store::MemoryFileSystem apart = story.cluster.disk(0);
    story.cluster.disk(0) = {};
    for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
    ASSERT_TRUE(story.settle() && story.fill_seals(1, further));
    story.cluster.kill(0);
    story.cluster.disk(0) = apart;
    story.cluster.start(0);
    story.loop.run_for(10s);

    std::set<ledger::SealHash> histories;
    for (const ValidatorId id : story.cluster.all()) {
      const Status status = story.status(id);
      EXPECT_THAT(status.problem.value_or(""), ::testing::HasSubstr("has two certificates"));
      EXPECT_FALSE(
          check_rivals(*status.validators, story.saved_rivals(id).value()).value().empty());
      histories.insert(
          hash_of(store::Archive::open(story.cluster.disk(id)).value()->header(fork).value()));
    }
    EXPECT_EQ(histories.size(), 2);
  }
}

TEST(Divergence, NoSealIsFetchedFromOneThatDiffers) {
  const FixedVerdict credulous(true);
  Story story(5, ledger::kEveryValidatorVerifies);
  const ValidatorId odd = story.follower();
  const ValidatorId late = story.follower(1);
  story.restart_with(odd, credulous);
  const ledger::SealNumber next = story.status(late).seal + 1;
  const auto is_hidden = [&](ValidatorId from, ValidatorId to, ByteView bytes) {
    return (to == odd && is_a<ChainCopy>(bytes)) ||
           (to == late && from != odd && is_a<SealCopies>(bytes));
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
  ASSERT_GE(story.status(odd).seal, next);
  EXPECT_LT(story.status(late).seal, next);
  for (const ValidatorId id : {odd, late}) {
    EXPECT_NE(story.get(id, protocol::feed_path({next})).status, 200);
    EXPECT_FALSE(story.status(id).serving);
  }
  story.cluster.heal();
  expect_halt_until_replaced(story, odd);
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
      return is_a<ChainCopy>(bytes) ? std::nullopt : std::optional(1ms);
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
