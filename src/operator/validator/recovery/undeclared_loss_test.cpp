// An act loses nothing that it does not declare, whoever drafts it and whatever a witness says.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "validator/recovery/stale_act.h"
#include "validator/storage.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing::undeclared_loss_test {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::HasSubstr;

TEST(UndeclaredLoss, ADraftWithNoLogLeftSaysThatRequestsMayBeLost) {
  for (const bool is_initialised_again : {false, true}) {
    Story story(5);
    Cluster& cluster = story.cluster;
    ASSERT_TRUE(story.fill_seals(0, 3));
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    for (const ValidatorId id : cluster.all()) {
      cluster.disk(id) = {};
      if (is_initialised_again && id == 0) {
        ASSERT_TRUE(init_storage(cluster.disk(id), cluster.genesis(), FixedVerdict(true)));
      }
      cluster.start(id);
    }
    story.loop.run_for(5s);
    cluster.kill(0);
    const RecoveryAct act = draft_at(cluster, 0).value();
    EXPECT_TRUE(act.findings.loses_anything());
    EXPECT_THAT(describe(act, *story.status(1).validators), HasSubstr("MAY BE LOST"));
  }
}

TEST(UndeclaredLoss, ALeavingDrafterThatAloneHasTheLedgerStaysAndTheActSaysSo) {
  constexpr ValidatorId kLeaver = 5;
  size_t staged = 0;
  for (Duration delay = 0ms; delay < 1500ms; delay += 61ms) {
    SCOPED_TRACE(delay / 1ms);
    Story story(6);
    Cluster& cluster = story.cluster;
    const ledger::Transaction transaction = story.transaction();
    const protocol::Reply confirmed = story.call(0, transaction);
    ASSERT_TRUE(is_committed(confirmed));
    story.loop.run_for(3s);
    ledger::Act order{
        {.sequence = 1,
         .steps = {script_of(ledger::ValidatorChange{.remove = {"validator-5"}}, {})}}};
    for (const uint32_t bank : {0, 1}) {
      order.endorsements.push_back(
          endorse(cluster.ledger(), order.motion, ledger::sample::governor(bank)));
    }
    ASSERT_TRUE(is_committed(story.call(story.leader(), order)));
    story.loop.run_for(delay);
    if (story.status(kLeaver).validators->phase_of(kLeaver) != ledger::Phase::leaving) continue;
    ++staged;
    cluster.keep_known_set(kLeaver);
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    for (ValidatorId id = 0; id < kLeaver; ++id) {
      cluster.disk(id) = {};
      cluster.start(id);
    }

    const RecoveryAct act = enacted(cluster, draft_at(cluster, kLeaver).value());
    ASSERT_THAT(act.link().update.voters, Contains(kLeaver));
    EXPECT_THAT(act.findings.lapsed, Contains("validator-5"));
    for (ValidatorId id = 0; id < kLeaver; ++id) cluster.kill(id);
    for (const ValidatorId id : cluster.all()) {
      ASSERT_TRUE(install_at(cluster, id, act));
      cluster.start(id);
    }
    ASSERT_TRUE(story.settle(60s));
    EXPECT_EQ(story.call(0, transaction).receipt, confirmed.receipt);
  }
  EXPECT_GT(staged, 0U);
}

// A request commits at validators 2 to 4, of which 2 lies. It and the two that missed it testify.
class ALiarWithACommit : public ::testing::Test {
 protected:
  static constexpr ValidatorId kLiar = 2;
  static constexpr ValidatorId kSoundHolder = 3;

  void SetUp() override {
    ASSERT_TRUE(story.fill_seals(0, 1) && story.settle());
    story.loop.run_for(3s);
    for (const ValidatorId id : {0, 1}) cluster.kill(id);
    ASSERT_TRUE(story.settle());
    ASSERT_TRUE(is_committed(story.call(kLiar, story.transaction(story.newest_anchor(kLiar)))));
    for (const ValidatorId id : {2, 3, 4}) cluster.kill(id);
  }

  Testimony testimony(ValidatorId id, order::Index sealed = UINT64_MAX) {
    return testimony_of(cluster.disk(id), cluster.ledger(), sealed).value();
  }

  void expect_refused_once_a_holder_returns(const std::function<void(Testimony&)>& lie) {
    const auto ask = [&](const auto&, const ledger::ValidatorIds& witnesses, order::Index sealed) {
      Testimonies all;
      for (const ValidatorId id : witnesses) {
        if (id <= kLiar) all[id] = testimony(id, sealed);
        if (id == kLiar) lie(all[id]);
      }
      return all;
    };
    const RecoveryAct act = enacted(cluster, draft_at(cluster, 0, {.ask = ask}).value());
    ASSERT_TRUE(act.tail.empty());
    const auto founders = ledger::ValidatorSet::of_founders(cluster.genesis().charter);
    if (!act.findings.could_all_miss_a_commit()) {
      EXPECT_THAT(describe(act, *founders), HasSubstr("operators lie"));
    }
    const Result<> installed = install_at(cluster, 0, act, {1, kSoundHolder});
    ASSERT_FALSE(installed);
    EXPECT_THAT(installed.error().message, HasSubstr("validator-3 has logged a request"));
  }

  Story story{5, 2, Policy{}};
  Cluster& cluster = story.cluster;
};

TEST_F(ALiarWithACommit, CannotHideItByLeavingItOut) {
  expect_refused_once_a_holder_returns([&](Testimony& log) { log = testimony(1); });
}

// Its log then seems to be of another history, and is not kept.
TEST_F(ALiarWithACommit, CannotHideItByShowingItInALogThatLoses) {
  expect_refused_once_a_holder_returns([&](Testimony& log) {
    log.certificates.clear();
    const auto last = std::ranges::find_if(log.entries.rbegin(), log.entries.rend(), has_requests);
    for (order::Entry& entry : std::ranges::subrange(log.entries.begin(), last.base() - 1))
      entry = {0, order::Noop{}};
  });
}

}  // namespace
}  // namespace pledger::validator::testing::undeclared_loss_test
