// Coded clusters in which no validator that is up has sound nullifiers.
#include <gtest/gtest.h>

#include <set>

#include "store/ledger_remake.h"
#include "store/names.h"
#include "validator/repair/dead_end.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class BadRuns : public ::testing::Test {
 protected:
  explicit BadRuns(const Policy& policy = with_merges()) : story_(7, policy) {}

  static Policy with_merges() {
    Policy policy = coding_policy();
    policy.sizes.nullifiers.run_entries = 16;
    return policy;
  }

  void kill_all() {
    for (const ValidatorId id : story_.cluster.all()) {
      if (story_.cluster.is_up(id)) story_.cluster.kill(id);
    }
  }

  void rot_runs(ValidatorId id) {
    store::MemoryFileSystem& disk = story_.cluster.disk(id);
    const std::vector<std::string> runs = disk.list(store::kRunPrefix).value();
    for (const std::string& run : runs) {
      ASSERT_TRUE(disk.open(run, store::Open::update).value()->write(100, as_bytes("rot")));
    }
  }

  void lose_a_description(ValidatorId id) {
    const std::string name = store::numbered_name(store::kSegmentPrefix, id % 2);
    ASSERT_TRUE(story_.cluster.disk(id).remove(name));
  }

  // It is between the coded seals and the one that recorded them, and not the same for all.
  void rot_one_recent_seal_each() {
    store::MemoryFileSystem& disk = story_.cluster.disk(0);
    const auto record =
        store::find_coding_record(disk, *store::Archive::open(disk).value()).value();
    const uint64_t whole = record.seal - record.coded.through - 1;
    ASSERT_GE(whole, 2);
    for (const ValidatorId id : story_.cluster.all())
      story_.rot_seal(id, record.seal - 1 - id % whole);
  }

  void start_with_bad_runs(const std::vector<ValidatorId>& ids) {
    for (const ValidatorId id : ids) {
      rot_runs(id);
      story_.cluster.start(id);
    }
  }

  // Each that has begun to make its nullifiers again then gets nowhere.
  void withhold_shards() {
    story_.cluster.set_network([this](ValidatorId from, ValidatorId, ByteView bytes) {
      if (is_a<BlocksWanted>(bytes)) askers_.insert(from);
      return is_a<BlocksCopy>(bytes) ? std::nullopt : std::optional<Duration>(1ms);
    });
  }

  void expect_old_verdicts_and_new_commits() {
    ASSERT_TRUE(story_.settle(120s));
    for (const ValidatorId id : story_.cluster.all()) {
      if (!story_.cluster.is_up(id)) continue;
      EXPECT_EQ(story_.call(id, oldest_).receipt, first_reply_.receipt);
      ledger::Transaction again = story_.transaction(story_.newest_anchor(id));
      again.statement.nullifiers[1] = oldest_.statement.nullifiers[1];
      EXPECT_EQ(story_.call(id, story_.proved(again)).receipt.verdict, ledger::Verdict::spent);
      EXPECT_TRUE(story_.fill_seals(id, 1));
      EXPECT_TRUE(story_.cluster.disk(id).list(store::kKeptCheckpointPrefix)->empty());
    }
  }

  void SetUp() override { ASSERT_TRUE(is_committed(first_reply_) && story_.grow_old()); }

  std::set<ValidatorId> askers_;  // For shards.
  CodedStory story_;
  const ledger::Transaction oldest_ = story_.transaction();
  const protocol::Reply first_reply_ = story_.call(0, oldest_);
};

TEST_F(BadRuns, TheShardsAloneGiveEveryVerdictAndNoCodedSealIsKept) {
  kill_all();
  for (const ValidatorId id : story_.cluster.all()) {
    ASSERT_TRUE(story_.cluster.disk(id).remove(store::kSnapshotName));
  }
  start_with_bad_runs(story_.cluster.all());
  expect_old_verdicts_and_new_commits();
  for (const ValidatorId id : story_.cluster.all()) {
    EXPECT_LE(story_.cluster.disk(id).list(store::kRepairPrefix)->size(), 1);  // The genesis's.
  }
}

// Four that had restarted would be too few, so this shows that each stays trusted.
TEST_F(BadRuns, ABareMajorityThatIsRunningGoesOn) {
  for (const ValidatorId id : {4, 5, 6}) story_.cluster.kill(id);
  ASSERT_TRUE(story_.settle());
  for (const ValidatorId id : {0, 1, 2, 3}) rot_runs(id);
  story_.loop.run_for(30s);
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, ABareMajorityThatIsRunningMayLoseDescriptionsToo) {
  for (const ValidatorId id : {4, 5, 6}) story_.cluster.kill(id);
  ASSERT_TRUE(story_.settle());
  for (const ValidatorId id : {0, 1, 2, 3}) {
    lose_a_description(id);
    rot_runs(id);
  }
  story_.loop.run_for(30s);
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, EachMayHaveLostASegmentsDescriptionToo) {
  kill_all();
  for (const ValidatorId id : story_.cluster.all()) lose_a_description(id);
  start_with_bad_runs(story_.cluster.all());
  expect_old_verdicts_and_new_commits();
}

class BadRunsAndLongSeals : public BadRuns {
 protected:
  BadRunsAndLongSeals() : BadRuns(with_fragments()) {}

  static Policy with_fragments() {
    Policy policy = with_merges();
    policy.fragment_bytes = 500;
    return policy;
  }
};

TEST_F(BadRunsAndLongSeals, EachMayHaveADamagedRecentSealToo) {
  kill_all();
  ASSERT_NO_FATAL_FAILURE(rot_one_recent_seal_each());
  start_with_bad_runs(story_.cluster.all());
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, RunsCanBeReadAgainButEachHasADamagedRecentSeal) {
  kill_all();
  ASSERT_NO_FATAL_FAILURE(rot_one_recent_seal_each());
  for (const ValidatorId id : story_.cluster.all()) {
    story_.cluster.disk(id).fail_reads(store::kRunPrefix);
    story_.cluster.start(id);
  }
  story_.loop.run_for(130s);
  for (const ValidatorId id : story_.cluster.all()) story_.cluster.disk(id).fail_reads({});
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, AMinorityMayBeBlankToo) {
  kill_all();
  for (const ValidatorId id : {4, 5, 6}) story_.wipe(id);
  start_with_bad_runs({0, 1, 2, 3});
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, TheOnlySoundValidatorMayBeFarBehind) {
  story_.cluster.kill(6);
  ASSERT_TRUE(story_.settle() && story_.grow_old());
  kill_all();
  story_.cluster.start(6);
  start_with_bad_runs({0, 1, 2, 3, 4, 5});
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, PowerCutsMeanwhileCostOnlyTime) {
  kill_all();
  start_with_bad_runs(story_.cluster.all());
  for (uint64_t changes = 0; changes < 60; changes += 1 + changes / 2) {
    story_.loop.run_for(1s);
    for (const ValidatorId id : story_.cluster.all()) story_.cluster.disk(id).fail_after(changes);
    story_.loop.run_for(6s);
    kill_all();
    for (const ValidatorId id : story_.cluster.all()) {
      story_.cluster.disk(id).cut_power(changes + id);
      story_.cluster.start(id);
    }
  }
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, ASoundMajoritySparesTheRestTheShards) {
  kill_all();
  withhold_shards();
  for (const ValidatorId id : {3, 4, 5, 6}) story_.cluster.start(id);
  start_with_bad_runs({0, 1, 2});
  expect_old_verdicts_and_new_commits();
  for (const ValidatorId id : {0, 1, 2}) EXPECT_EQ(story_.metric(id, "snapshots_fetched_total"), 1);
}

TEST_F(BadRuns, OnePeersWordDoesNotStandInForTheShards) {
  kill_all();
  withhold_shards();
  story_.cluster.start(6);
  start_with_bad_runs({0, 1, 2, 3, 4, 5});
  story_.loop.run_for(20s);
  for (ValidatorId id = 0; id < 6; ++id) EXPECT_EQ(story_.metric(id, "snapshots_fetched_total"), 0);
  story_.cluster.heal();
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, TheOnlyPeerWithSoundRunsMayHaveADamagedRecentSeal) {
  // So that none happens to hear only from the other five, and to make its nullifiers again.
  story_.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return std::ranges::equal(bytes, *encode_message(kHeadWanted)) ? std::nullopt
                                                                   : std::optional(1ms);
  });
  kill_all();
  store::MemoryFileSystem& disk = story_.cluster.disk(6);
  const auto record = store::find_coding_record(disk, *store::Archive::open(disk).value()).value();
  story_.rot_seal(6, record.coded.through + 1);
  story_.cluster.start(6);
  start_with_bad_runs({0, 1, 2, 3, 4, 5});
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, ThoseThatCannotMakeThemAgainMendTheOnlyOneThatCan) {
  kill_all();
  store::MemoryFileSystem& disk = story_.cluster.disk(6);
  const auto record = store::find_coding_record(disk, *store::Archive::open(disk).value()).value();
  for (ValidatorId id = 0; id < 6; ++id) story_.rot_seal(id, record.seal);
  story_.rot_seal(6, record.coded.through + 1);
  start_with_bad_runs(story_.cluster.all());
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, ASoundMajorityThatComesBackEndsTheRemaking) {
  kill_all();
  withhold_shards();
  std::map<ValidatorId, store::MemoryFileSystem> sound;
  for (const ValidatorId id : {3, 4, 5}) sound[id] = story_.cluster.disk(id);
  start_with_bad_runs({0, 1, 2, 3, 4, 5});
  story_.loop.run_for(20s);
  ASSERT_EQ(askers_.size(), 6);
  for (const auto& [id, disk] : sound) {
    story_.cluster.kill(id);
    story_.cluster.disk(id) = disk;
    story_.cluster.start(id);
  }
  story_.cluster.start(6);
  expect_old_verdicts_and_new_commits();
}

TEST_F(BadRuns, RunsThatCanBeReadAgainEndTheRemaking) {
  kill_all();
  withhold_shards();
  for (const ValidatorId id : story_.cluster.all()) {
    story_.cluster.disk(id).fail_reads(store::kRunPrefix);
    story_.cluster.start(id);
  }
  story_.loop.run_for(150s);
  ASSERT_EQ(askers_.size(), 7);
  for (const ValidatorId id : story_.cluster.all()) story_.cluster.disk(id).fail_reads({});
  expect_old_verdicts_and_new_commits();
}

// Validator 6 has one history, the others have another, and all seven are down.
class BesideAnotherHistory : public BadRuns {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(BadRuns::SetUp());
    story_.fork(6);
    store::MemoryFileSystem& disk = story_.cluster.disk(0);
    number_ = store::find_coding_record(disk, *store::Archive::open(disk).value())->seal - 2;
    true_seal_ = seal_at(0);
    ASSERT_TRUE(true_seal_ && seal_at(6) && seal_at(6) != true_seal_);
  }

  std::optional<ledger::SealFiles> seal_at(ValidatorId id) {
    store::MemoryFileSystem disk = story_.cluster.disk(id);
    const auto seal = store::Archive::open(disk).value()->read(number_);
    return seal ? std::optional(*seal) : std::nullopt;
  }

  // Validator 0 has only the other history to ask at first, and sees no certificate to halt on.
  void expect_only_the_true_seal_to_mend() {
    story_.cluster.set_network([](ValidatorId from, ValidatorId to, ByteView bytes) {
      return (from == 6 || to == 6) && is_a<ChainCopy>(bytes) ? std::nullopt : std::optional(1ms);
    });
    story_.cluster.start(6);
    story_.loop.run_for(30s);
    EXPECT_FALSE(seal_at(0));
    story_.cluster.start(1);
    story_.loop.run_for(30s);
    EXPECT_TRUE(seal_at(0) == true_seal_);
  }

  // The operators choose the history of the six, which must have kept it.
  void go_on_without_the_other_history() {
    for (const ValidatorId id : kSix) EXPECT_TRUE(seal_at(id) == true_seal_) << id;
    kill_all();
    story_.wipe(6);
    for (const ValidatorId id : kSix) {
      ASSERT_TRUE(story_.cluster.disk(id).remove(store::kRivalsName));
      story_.cluster.start(id);
    }
    expect_old_verdicts_and_new_commits();
  }

  const std::vector<ValidatorId> kSix = {0, 1, 2, 3, 4, 5};
  ledger::SealNumber number_ = 0;
  std::optional<ledger::SealFiles> true_seal_;
};

TEST_F(BesideAnotherHistory, NobodyErasesItsLedgerOnTheWordOfTheOnlyPeerWithSoundRuns) {
  story_.cluster.start(6);
  start_with_bad_runs(kSix);
  story_.loop.run_for(30s);
  go_on_without_the_other_history();
}

TEST_F(BesideAnotherHistory, TheOneThatHasItKeepsItThoughItsRunsAreBad) {
  const auto other_seal = seal_at(6);
  for (const ValidatorId id : kSix) story_.cluster.start(id);
  start_with_bad_runs({6});
  story_.loop.run_for(30s);
  EXPECT_TRUE(story_.status(6).has_diverged);
  EXPECT_TRUE(seal_at(6) == other_seal);
  go_on_without_the_other_history();
}

TEST_F(BesideAnotherHistory, ItsSealMendsNoOtherThoughTheNextIsDamagedToo) {
  story_.rot_seal(0, number_);
  story_.rot_seal(0, number_ + 1);
  story_.cluster.start(0);
  expect_only_the_true_seal_to_mend();
}

TEST_F(BesideAnotherHistory, ItsSealMendsNoOtherThoughThatIsTheNewest) {
  store::MemoryFileSystem disk = story_.cluster.disk(0);
  number_ = store::Archive::open(disk).value()->last();
  true_seal_ = seal_at(0);
  ASSERT_TRUE(true_seal_ && seal_at(6) && seal_at(6) != true_seal_);
  story_.cluster.start(0);
  story_.loop.run_for(1s);
  story_.rot_seal(0, number_);
  expect_only_the_true_seal_to_mend();
}

}  // namespace
}  // namespace pledger::validator::testing
