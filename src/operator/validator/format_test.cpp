// Switches of the format, and the request keys that came with format 2, on a cluster.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "ledger/wanted_format.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ledger::Format;
using ledger::Verdict;
using ::testing::ElementsAre;

ledger::Transaction transaction(Story& story, Format format, uint64_t serial,
                                const ledger::Anchor& anchor) {
  return story.proved(ledger::sample::transaction(serial, anchor, {}, format));
}

Verdict verdict_of(Story& story, ValidatorId id, const ledger::Transaction& transaction) {
  const protocol::Reply reply = story.call(id, transaction);
  EXPECT_EQ(reply.answer, protocol::Answer::judged);
  return reply.receipt.verdict;
}

TEST(FormatSwitch, TheFirstLeaderOfAnIdleLedgerMakesItAndNoLaterOneDoes) {
  Story story(3, 2, tiny_policy(), Format::v1);
  story.loop.run_for(1s);
  ASSERT_EQ(story.status(0).seal, 2);
  const ValidatorId first = story.leader();
  story.cluster.kill(first);
  story.loop.run_for(2s);
  story.cluster.start(first);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(0).seal, 2);

  const ledger::Anchor at_switch = story.newest_anchor(0);
  const ledger::Anchor before{1, at_switch.root};
  EXPECT_EQ(verdict_of(story, 0, transaction(story, Format::v1, 1, at_switch)),
            Verdict::stale_root);
  EXPECT_EQ(verdict_of(story, 1, transaction(story, Format::v2, 2, before)), Verdict::stale_root);
  EXPECT_EQ(verdict_of(story, 2, transaction(story, Format::v2, 3, at_switch)), Verdict::committed);
}

class LaterFormat : public ::testing::Test {
 protected:
  static constexpr Format kNext{5};

  void want(Format format) {
    ledger::Act act{{.sequence = ++acts, .steps = {ledger::script_wanting(format)}}};
    for (const uint32_t governor : {0, 1}) {
      act.endorsements.push_back(
          endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(governor)));
    }
    ASSERT_TRUE(is_committed(story.call(story.leader(), act)));
    ASSERT_TRUE(story.settle());
  }

  void install(ValidatorId id, Format newest) {
    if (story.cluster.is_up(id)) story.cluster.kill(id);
    story.cluster.policy().newest_format = newest;
    story.cluster.start(id);
    story.loop.run_for(3s);
  }

  // These validators only claim to know the format, so they stop at it as any old release would.
  bool has_switched() {
    story.call(0, story.transaction());
    story.loop.run_for(1s);
    return story.status(0).problem.value_or("").find("newer format") != std::string::npos;
  }

  std::vector<std::string> awaited() { return story.status(story.leader()).format_awaits; }

  Story story{3};
  uint64_t acts = 0;
};

TEST_F(LaterFormat, AnActTurnsItOnOnceEveryValidatorRunsIt) {
  want(kNext);
  install(0, kNext);
  install(1, kNext);
  EXPECT_THAT(awaited(), ElementsAre("validator-2"));
  EXPECT_TRUE(story.fill_seals(0, 2));
  EXPECT_FALSE(has_switched());
  install(2, kNext);
  EXPECT_TRUE(has_switched());
}

TEST_F(LaterFormat, ItWaitsForTheAct) {
  for (const ValidatorId id : story.cluster.all()) install(id, kNext);
  EXPECT_FALSE(has_switched());
}

TEST_F(LaterFormat, AValidatorThatWentBackOrIsDownHoldsItUp) {
  want(kNext);
  install(0, kNext);
  install(1, kNext);
  const ValidatorId follower = story.leader() == 0 ? 1 : 0;
  install(follower, ledger::kCurrentFormat);
  install(2, kNext);
  EXPECT_THAT(awaited(), ElementsAre("validator-" + std::to_string(follower)));
  story.cluster.kill(follower);
  story.loop.run_for(3s);
  EXPECT_THAT(awaited(), ElementsAre("validator-" + std::to_string(follower)));
}

TEST_F(LaterFormat, AnotherActCallsItOff) {
  want(kNext);
  want(ledger::kCurrentFormat);
  for (const ValidatorId id : story.cluster.all()) install(id, kNext);
  EXPECT_FALSE(has_switched());
}

TEST(RequestKeys, TheySurviveAPowerCutOfAllAndReachABlankValidator) {
  Story story(3, 2, tiny_policy(), Format::v2);
  const ledger::Anchor genesis = story.newest_anchor(0);
  const ledger::Transaction first = transaction(story, Format::v2, 0, genesis);
  ASSERT_EQ(verdict_of(story, 0, first), Verdict::committed);
  // Enough for a checkpoint, and for the log to drop the first.
  for (uint64_t serial = 1; serial < 20; ++serial, story.loop.run_for(300ms)) {
    ASSERT_EQ(verdict_of(story, 0, transaction(story, Format::v2, serial, genesis)),
              Verdict::committed);
  }
  for (ValidatorId id = 0; id < 3; ++id) {
    story.cluster.kill(id);
    story.cluster.disk(id).cut_power(id);
  }
  for (ValidatorId id = 0; id < 3; ++id) story.cluster.start(id);
  ASSERT_TRUE(story.settle());
  story.cluster.kill(2);
  story.cluster.disk(2) = {};
  story.cluster.start(2);
  ASSERT_TRUE(story.settle());

  for (ValidatorId id = 0; id < 3; ++id) {
    const auto second = transaction(story, Format::v2, 100 + id, genesis);
    EXPECT_EQ(verdict_of(story, id, story.proved(ledger::sample::sharing_a_key(second, first))),
              Verdict::spent);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
