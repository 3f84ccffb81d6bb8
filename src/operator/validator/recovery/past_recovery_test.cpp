// Validators that come to a ledger which has had a recovery.
#include <gmock/gmock.h>

#include <ranges>

#include "ledger/old_disks.h"
#include "ledger/sample.h"
#include "validator/epoch_link.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/recovering.h"

namespace pledger::validator::testing::past_recovery_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// Validator 0 drafts, and the first `voters` answer it. All are down afterwards.
Result<RecoveryAct> draft_among(Story& story, ValidatorId voters, const Inquiry& inquiry = {}) {
  Cluster& cluster = story.cluster;
  for (const ValidatorId id : cluster.all()) {
    if (cluster.is_up(id)) cluster.kill(id);
  }
  for (ValidatorId id = 1; id < voters; ++id) cluster.start(id);
  auto act = draft_at(cluster, 0, inquiry);
  for (ValidatorId id = 1; id < voters; ++id) cluster.kill(id);
  return act.map([&](const RecoveryAct& draft) { return enacted(cluster, draft); });
}

[[nodiscard]] bool start_on(Story& story, const RecoveryAct& act, const ledger::ValidatorIds& ids) {
  for (const ValidatorId id : ids) {
    if (story.cluster.is_up(id)) continue;
    if (!install_at(story.cluster, id, act)) return false;
    story.cluster.start(id);
  }
  return true;
}

[[nodiscard]] bool install(Story& story, const RecoveryAct& act, const ledger::ValidatorIds& ids) {
  return start_on(story, act, ids) && story.settle(2min);
}

[[nodiscard]] bool recover(Story& story) {
  const RecoveryAct act = draft_among(story, story.cluster.size()).value();
  return install(story, act, act.link().update.voters);
}

// These must be the ledger's first changes of its validators.
[[nodiscard]] bool order(Story& story, const std::vector<ledger::ValidatorChange>& changes) {
  ledger::Fields fields;
  return std::ranges::all_of(changes, [&](const ledger::ValidatorChange& change) {
    const ledger::Script script = script_of(change, fields);
    const auto& insert = std::get<ledger::Insert>(script.transcript.back());
    fields.apply({{ledger::kSystem, insert.field, insert.item}, insert.value});
    ledger::Act act{{.sequence = count_changes(fields), .steps = {script}}};
    for (const uint32_t bank : {0, 1}) {
      act.endorsements.push_back(
          endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(bank)));
    }
    return is_committed(story.call(0, act));
  });
}

// The leader's entries reach that validator well before their bodies, so it keeps asking for those.
Duration delay_of(ValidatorId slow, ValidatorId to, ByteView bytes) {
  const ByteView message = EpochLink::message_in(bytes);
  return to == slow && (is_a<BodyCopy>(message) || is_a<Parcel>(message)) ? 150ms : 1ms;
}

// Runs a transaction through validator 0 every 20 ms until the condition holds, or for that long.
[[nodiscard]] bool holds_under_load(Story& story, Duration limit, auto condition) {
  for (const Instant end = story.loop.now() + limit; story.loop.now() < end;) {
    const ledger::Anchor anchor = story.newest_anchor(0);
    for (int count = 0; count < 10; ++count) {
      story.cluster.call(0, story.transaction(anchor), [](const protocol::Reply&) {});
      if (story.loop.run_until(condition, 20ms)) return true;
    }
  }
  return false;
}

TEST(AfterARecovery, AFounderOnANewMachineMeetsAJoiner) {
  CodedStory story(3);
  ASSERT_TRUE(story.fill_seals(0, 2) && recover(story));
  const auto [info, secrets] = make_validator(3);
  story.cluster.add_joiner(secrets);
  ASSERT_TRUE(order(story, {{.add = {{info, "joiner:1", "joiner:2"}}}}));
  story.loop.run_for(1s);
  story.cluster.start(3);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(3).serving; }, 1min));
  story.wipe(1);
  EXPECT_TRUE(story.settle(1min));
}

TEST(AfterARecovery, ANewMachineCatchesUpUnderLoad) {
  CodedStory story(7);
  ASSERT_TRUE(story.grow_old() && recover(story) && story.settle_coding());
  for (const ValidatorId id : {1, 2, 3}) {
    story.cluster.set_network(
        [id](auto, ValidatorId to, ByteView bytes) { return delay_of(id, to, bytes); });
    story.wipe(id);
    // That is sooner than a request which stayed open would end.
    ASSERT_TRUE(holds_under_load(story, 2s, [&] { return story.status(id).seal > 1; })) << id;
    ASSERT_TRUE(holds_under_load(story, 20s, [&] { return story.status(id).ready; })) << id;
  }
}

std::string words_of(Story& story, const RecoveryAct& act) {
  return describe(act, *ledger::ValidatorSet::of_founders(story.cluster.genesis().charter));
}

Inquiry with_returning_from(ValidatorId first) {
  Inquiry inquiry;
  for (ValidatorId id = first; id < 7; ++id)
    inquiry.returning.push_back("validator-" + std::to_string(id));
  return inquiry;
}

TEST(ReturningValidators, VoteAgainJustAsTheActSays) {
  for (const ValidatorId here : {3, 4, 5}) {
    SCOPED_TRACE(here);
    Story story(7);
    ASSERT_TRUE(story.fill_seals(0, 2));
    const RecoveryAct act = draft_among(story, here, with_returning_from(here)).value();
    const bool may_all_vote = here == 5;
    EXPECT_THAT(words_of(story, act),
                HasSubstr(may_all_vote ? "These vote again" : "the banks have removed 1 of them"));
    ASSERT_TRUE(install(story, act, act.link().update.voters));
    ASSERT_TRUE(story.fill_seals(0, 1));
    ASSERT_TRUE(start_on(story, act, act.link().update.members));
    story.loop.run_for(2min);
    if (!may_all_vote) {
      ASSERT_TRUE(order(story, {{.remove = {"validator-6"}}}));
    }
    const ValidatorId voters = may_all_vote ? 7 : 6;
    const auto is_settled = [&] {
      return std::ranges::all_of(std::views::iota(ValidatorId{0}, voters), [&](ValidatorId id) {
        const Status status = story.status(id);
        return status.ready && !status.change && status.validators->voters().size() == voters;
      });
    };
    ASSERT_TRUE(story.loop.run_until(is_settled, 1min));
    if (!may_all_vote) story.cluster.kill(6);
    ASSERT_TRUE(story.settle(1min));
    EXPECT_EQ(story.status(story.leader()).may_fail(), may_all_vote ? 3 : 2);
    for (ValidatorId id = 0; id < voters; ++id) EXPECT_TRUE(story.fill_seals(id, 1)) << id;
  }
}

TEST(ReturningValidators, AreRefusedIfAnEarlierBoundWouldMakeTheActsWordFalse) {
  Story story(7);
  ASSERT_TRUE(order(story, {ledger::change_of_bound(0), ledger::change_of_bound(2)}) &&
              story.fill_seals(0, 2));
  const auto act = draft_among(story, 5, with_returning_from(5));
  ASSERT_FALSE(act);
  EXPECT_THAT(act.error().message, HasSubstr("name at most 1"));
}

}  // namespace
}  // namespace pledger::validator::testing::past_recovery_test
