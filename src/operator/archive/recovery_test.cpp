// What validators and their recoveries make of an archive.
#include <gmock/gmock.h>

#include "archive/test_rig.h"
#include "chain/disk_source.h"
#include "store/names.h"
#include "validator/recovery/stale_act.h"
#include "validator/testing/coded_story.h"

namespace pledger::archive::recovery_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;
using validator::RecoveryAct;
using validator::testing::CodedStory;
using validator::testing::draft_at;
using validator::testing::is_committed;

void name_archive(Rig& rig) { rig.story.cluster.policy().history.archives = {rig.served()}; }

// All but `kept` lose their disks. Validator 0 drafts, while the others run.
Result<RecoveryAct> draft_after_losing(Story& story, const std::set<ValidatorId>& kept = {},
                                       const validator::Inquiry& inquiry = {}) {
  kill_all(story);
  for (const ValidatorId id : story.cluster.all()) {
    if (!kept.contains(id)) story.cluster.disk(id) = {};
    if (id != 0) story.cluster.start(id);
  }
  story.loop.run_for(2s);
  auto act = draft_at(story.cluster, 0, inquiry);
  kill_all(story);
  return act;
}

std::string words_of(Story& story, const RecoveryAct& act) {
  return describe(act, *ledger::ValidatorSet::of_founders(story.cluster.genesis().charter));
}

TEST(ARecovery, BringsTheLedgerBackFromAnArchiveAloneAndThenOnceMore) {
  for (const bool is_coded : {false, true}) {
    SCOPED_TRACE(is_coded);
    CodedStory story(is_coded ? 7 : 4);
    Rig rig(story);
    name_archive(rig);
    const ledger::Transaction transaction = story.transaction();
    const protocol::Reply confirmed = story.call(0, transaction);
    ASSERT_TRUE(is_committed(confirmed));
    for (int disasters = 0; disasters < 2; ++disasters) {
      ASSERT_TRUE(rig.grow(0, 10, 10) && story.settle_coding() && rig.follow(0));
      const auto history = rig.read_all();
      const auto act = draft_after_losing(story);
      ASSERT_TRUE(act) << act.error().message;
      EXPECT_EQ(act->terms().kept.number, history.size());
      EXPECT_TRUE(act->findings.has_no_log());
      EXPECT_THAT(words_of(story, *act), Not(HasSubstr("HISTORY")));
      ASSERT_TRUE(install_and_start(story, *act));
      ASSERT_TRUE(story.settle_coding());

      // The validators then need neither the archive nor the drafter.
      rig.storage->is_down = true;
      story.cluster.kill(0);
      ASSERT_TRUE(story.settle());
      EXPECT_EQ(seals_at(rig, 1, history.size()), history);
      EXPECT_EQ(story.call(1, transaction).receipt, confirmed.receipt);
      rig.storage->is_down = false;
      story.cluster.start(0);
      ASSERT_TRUE(story.settle());
    }
  }
}

// The drafter alone has the history, and leads.
TEST(ARecovery, DoesNotHoldTheDrafterToItsUsualPace) {
  Story story(7, 2, validator::Policy{});
  ASSERT_TRUE(story.restart_aged(60'000) && story.settle());  // 19 MB
  Rig rig(story);
  name_archive(rig);
  ASSERT_TRUE(rig.grow(0, 1, 1));
  const auto act = draft_after_losing(story);
  ASSERT_TRUE(act) << act.error().message;
  const Instant began = story.loop.now();
  ASSERT_TRUE(install_and_start(story, *act));
  EXPECT_LT((story.loop.now() - began) / 1ms, 3000);
}

TEST(ARecovery, AddsTheEndOfASurvivingLogToTheArchivesChain) {
  Story story(5, 2, {});
  Rig rig(story);
  name_archive(rig);
  ASSERT_TRUE(rig.grow(1, 10));
  const ledger::Transaction transaction = story.transaction(story.newest_anchor(3));
  const protocol::Reply confirmed = story.call(3, transaction);
  ASSERT_TRUE(is_committed(confirmed));
  story.loop.run_for(5ms);
  const auto act = draft_after_losing(story, {3});
  ASSERT_TRUE(act) << act.error().message;
  EXPECT_FALSE(act->findings.loses_anything());
  ASSERT_TRUE(install_and_start(story, *act));
  EXPECT_EQ(story.call(0, transaction).receipt, confirmed.receipt);
}

TEST(ARecovery, TakesTheLongestChainFromAWitnessOrFromAnyArchive) {
  Story story(5);
  Rig behind(story);
  Rig ahead(story);
  ASSERT_TRUE(behind.grow(0, 2));
  story.loop.run_for(3s);
  story.cluster.kill(0);
  ASSERT_TRUE(story.settle() && story.fill_seals(1, 30));
  story.loop.run_for(3s);
  const ledger::SealNumber witnessed = story.status(1).seal;
  story.cluster.kill(1);
  ASSERT_TRUE(story.settle() && ahead.grow(2, 10));

  story.cluster.policy().history.archives = {behind.served()};
  const RecoveryAct from_witness = draft_after_losing(story, {0, 1}).value();
  EXPECT_EQ(from_witness.terms().certificate.seal.number, witnessed);
  story.cluster.policy().history.archives = {behind.served(), ahead.served()};
  const RecoveryAct from_archive = draft_after_losing(story, {0, 1}).value();
  EXPECT_EQ(from_archive.terms().kept.number, ahead.end());
  EXPECT_FALSE(from_archive.findings.loses_anything());

  const ledger::SharedSet known = ahead.contents->validators();
  EXPECT_FALSE(
      check_archive_is_kept(*known, enacted(story.cluster, from_witness), *ahead.served()));
  EXPECT_TRUE(check_archive_is_kept(*known, enacted(story.cluster, from_archive), *ahead.served()));
  ASSERT_TRUE(install_and_start(story, from_archive));
}

TEST(ARecovery, ThatIsCalledOffLeavesTheDrafterFitToGoOn) {
  Story story(5);
  Rig rig(story);
  name_archive(rig);
  story.loop.run_for(3s);
  story.cluster.kill(0);
  ASSERT_TRUE(story.settle() && rig.grow(1, 10));
  kill_all(story);
  story.cluster.start(1);
  ASSERT_GE(draft_at(story.cluster, 0).value().terms().kept.number, rig.end());
  for (const ValidatorId id : {0, 2, 3, 4}) story.cluster.start(id);
  ASSERT_TRUE(story.settle() && rig.grow(0, 2));
}

TEST(ARecovery, FromAnArchiveGoesOnAfterAPowerCutAtAnyStepOfItsDraft) {
  CodedStory story(7);
  Rig rig(story);
  name_archive(rig);
  ASSERT_TRUE(story.grow_old() && rig.follow(0));
  const RecoveryAct whole = draft_after_losing(story).value();
  for (ValidatorId id = 1; id < story.cluster.size(); ++id) story.cluster.start(id);
  store::MemoryFileSystem& disk = story.cluster.disk(0);
  for (uint64_t steps = 0;; steps += 1 + steps / 8) {
    SCOPED_TRACE(steps);
    disk = {};
    disk.fail_after(steps);
    if (draft_at(story.cluster, 0)) break;
    disk.cut_power(steps);
    const auto act = draft_at(story.cluster, 0);
    ASSERT_TRUE(act) << act.error().message;
    EXPECT_EQ(act->terms().kept, whole.terms().kept);
    EXPECT_EQ(act->terms().certificate.seal, whole.terms().certificate.seal);
    EXPECT_EQ(act->findings.undecodable + act->findings.unkept, 0U);
  }
}

TEST(ARecovery, DeclaresWhatADamagedArchiveCannotGiveAndWaitsForOneThatIsDown) {
  Story story(4);
  Rig rig(story);
  name_archive(rig);
  ASSERT_TRUE(rig.grow(0, 6));
  const std::string name = rig.storage->names_of_seals().at(3);
  const Bytes sound = rig.storage->objects.at(name);
  rig.storage->objects.at(name).back() ^= 1;
  rig.restart();
  EXPECT_EQ(draft_after_losing(story).value().findings.unkept, rig.end());

  rig.storage->objects.at(name) = sound;
  rig.restart();
  rig.storage->is_down = true;
  EXPECT_THAT(draft_after_losing(story).error().message, HasSubstr("--without archive"));
  rig.storage->is_down = false;
  EXPECT_EQ(draft_after_losing(story).value().findings.unkept, 0U);
}

TEST(ARecovery, StopsAtRivalCertifiedChainsUntilOneIsLeftOutAndDeclared) {
  Story story(3);
  story.fork(2);
  Rig rig(story);
  ASSERT_TRUE(rig.follow({chain::open_disk("apart", story.cluster.disk(2)).value()}));
  name_archive(rig);
  for (const auto& survivors : {std::set<ValidatorId>{0, 1}, {1}}) {
    const auto stopped = draft_after_losing(story, survivors);
    ASSERT_FALSE(stopped);
    EXPECT_EQ(stopped.error().code, "forked");
  }
  const RecoveryAct act = draft_after_losing(story, {1}, {.without = {"archive"}}).value();
  EXPECT_EQ(act.findings.unkept, rig.end());
}

TEST(Validators, MendCodedHistoryThatARecoveryLostFromAnArchive) {
  for (const bool is_named_in_time : {true, false}) {
    SCOPED_TRACE(is_named_in_time);
    CodedStory story(7);
    Rig rig(story);
    if (is_named_in_time) name_archive(rig);
    ASSERT_TRUE(story.grow_old() && rig.follow(0));
    story.loop.run_for(3s);
    const auto history = rig.read_all();
    const RecoveryAct act = draft_after_losing(story, {0}).value();
    EXPECT_EQ(act.findings.loses_anything(), !is_named_in_time);
    ASSERT_TRUE(install_and_start(story, act));
    if (!is_named_in_time) {
      ASSERT_GT(story.status(1).history.segments_gone, 0U);
      name_archive(rig);
      story.cluster.kill(1);
      story.cluster.start(1);
    }
    const auto has_all = [&](ValidatorId id) {
      const auto status = story.status(id);
      return status.ready && status.history.segments_gone == 0;
    };
    ASSERT_TRUE(story.loop.run_until(
        [&] { return std::ranges::all_of(story.cluster.all(), has_all); }, 10min));
    rig.storage->is_down = true;
    EXPECT_EQ(seals_at(rig, 2, history.size()), history);
  }
}

TEST(Validators, ServeSealsFromAnArchiveWhileTooFewShardsAreInReach) {
  CodedStory story(7);
  Rig rig(story);
  name_archive(rig);
  story.cluster.kill(0);
  story.cluster.start(0);
  ASSERT_TRUE(story.settle() && story.grow_old() && rig.follow(0));
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    const bool is_lost = validator::testing::is_a<validator::BlocksCopy>(bytes);
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  EXPECT_TRUE(seals_at(rig, 1, 5).empty());
  EXPECT_EQ(seals_at(rig, 0, rig.end()), rig.read_all());
}

TEST(Validators, MendAWholeSealThatHasRottedOnEveryDisk) {
  Story story(3);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 9, 10));
  story.loop.run_for(3s);
  name_archive(rig);
  kill_all(story);
  for (const ValidatorId id : story.cluster.all()) {
    story.rot_seal(id, 4);
    story.cluster.start(id);
  }
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(seals_at(rig, 0, 5).size(), 3U);
  story.loop.run_for(10s);
  EXPECT_EQ(seals_at(rig, 0, rig.end()), rig.read_all());
}

}  // namespace
}  // namespace pledger::archive::recovery_test
