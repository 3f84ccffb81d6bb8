// Disk errors that pass, and harm no byte.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "store/checked_file.h"
#include "store/names.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr const char* kRestarts = "restarts_total";

bool has_set_log_aside(Story& story, ValidatorId id) {
  return !story.cluster.disk(id).list(store::kSetAsidePrefix)->empty();
}

void restart_unreadable(Story& story, ValidatorId id, const std::string& prefix) {
  story.cluster.kill(id);
  story.cluster.disk(id).fail_reads(prefix);
  story.cluster.start(id);
}

void expect_no_loss(ValidatorId failing, const char* prefix, Duration span) {
  SCOPED_TRACE(fmt::format("{} at {}", prefix, failing));
  Story story(3);
  const ledger::Transaction first = story.transaction();
  const protocol::Reply receipt = story.call(0, first);
  ASSERT_TRUE(story.fill_seals(0, 20));
  std::vector<std::vector<std::string>> names;
  for (ValidatorId id = 0; id < failing; ++id) {
    restart_unreadable(story, id, prefix);
    names.push_back(story.cluster.disk(id).list(prefix).value());
    ASSERT_FALSE(names.back().empty());
  }
  story.loop.run_for(span);
  for (ValidatorId id = 0; id < failing; ++id) {
    EXPECT_EQ(story.cluster.disk(id).list(prefix), names[id]);
    story.cluster.disk(id).fail_reads({});
  }
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.call(0, first).receipt, receipt.receipt);
  EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
}

TEST(PassingFaults, ReadErrorsAtAMajorityLoseNothing) {
  for (const ValidatorId failing : {2, 3}) {
    for (const char* prefix : {store::kLogPrefix, store::kIdentityName}) {
      expect_no_loss(failing, prefix, 150s);
    }
    for (const char* prefix : {store::kIndexPrefix, store::kCheckpointName, ""}) {
      expect_no_loss(failing, prefix, 20s);
    }
  }
}

TEST(PassingFaults, ReadErrorsThatComeToOneAfterAnotherMakeOnlyAMinorityBlank) {
  for (const Duration gap : {400ms, 2500ms, 4800ms, 5200ms}) {
    Story story(3);
    ASSERT_TRUE(story.fill_seals(0, 3));
    for (const ValidatorId id : {story.follower(0), story.follower(1), story.leader()}) {
      restart_unreadable(story, id, store::kLogPrefix);
      story.loop.run_for(gap);
    }
    story.loop.run_for(15s);
    for (ValidatorId id = 0; id < 3; ++id) story.cluster.disk(id).fail_reads({});
    ASSERT_TRUE(story.settle());
    EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
  }
}

TEST(PassingFaults, ALogWithABadSectorIsGivenUpWithOrWithoutALeader) {
  for (const bool do_all_restart : {false, true}) {
    Story story(3);
    ASSERT_TRUE(story.fill_seals(0, 3));
    const ValidatorId restarted = do_all_restart ? 3 : 1;
    for (ValidatorId id = 0; id < restarted; ++id) story.cluster.kill(id);
    store::MemoryFileSystem& disk = story.cluster.disk(0);
    disk.ruin_first_sector(disk.list(store::kLogPrefix)->back());
    for (ValidatorId id = 0; id < restarted; ++id) story.cluster.start(id);
    ASSERT_TRUE(story.settle());
    EXPECT_TRUE(has_set_log_aside(story, 0));
    EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
  }
}

// Some of these must mend the seals before their checkpoint, and then open the disk again.
TEST(PassingFaults, BadSectorsInTwoIndexesCostOnlyOneWait) {
  Policy policy = tiny_policy();
  policy.sizes.segment_bytes = 24 << 10;
  policy.sizes.checkpoint_seals = 7;
  policy.seals_in_log = Policy{}.seals_in_log;
  for (size_t seals = 20; seals < 36; ++seals) {
    Story story(3, 2, policy);
    ASSERT_TRUE(story.fill_seals(0, seals) && story.settle());
    const ValidatorId harmed = story.follower();
    story.cluster.kill(harmed);
    store::MemoryFileSystem& disk = story.cluster.disk(harmed);
    const std::vector<std::string> indexes = disk.list(store::kIndexPrefix).value();
    ASSERT_GT(indexes.size(), 1);
    disk.ruin_first_sector(indexes.rbegin()[0]);
    disk.ruin_first_sector(indexes.rbegin()[1]);
    story.cluster.start(harmed);
    EXPECT_TRUE(story.settle(9s)) << seals;
  }
}

TEST(PassingFaults, CheckpointsWithBadSectorsEverywhereAreMadeAgainInTheEnd) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 20));
  for (ValidatorId id = 0; id < 3; ++id) {
    story.cluster.kill(id);
    story.cluster.disk(id).ruin_first_sector(store::kCheckpointName);
    story.cluster.start(id);
  }
  ASSERT_TRUE(story.settle(150s));
  EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
}

// Answers as a real folder does while looking up one of its names gives EIO.
class UnreadableInode final : public store::FileSystem {
 public:
  void begin(store::FileSystem& disk, const std::string& name) {
    disk_ = &disk;
    name_ = name;
  }
  void end() { name_.clear(); }

  Result<std::unique_ptr<store::File>> open(const std::string& name, store::Open mode) override {
    PLEDGER_TRY(look_up(name));
    return disk_->open(name, mode);
  }
  Result<std::vector<std::string>> list(std::string_view prefix) override {
    return disk_->list(prefix);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    PLEDGER_TRY(look_up(from));
    PLEDGER_TRY(look_up(to));
    return disk_->rename(from, to);
  }
  Result<> remove(const std::string& name) override {
    PLEDGER_TRY(look_up(name));
    return disk_->remove(name);
  }
  Result<> sync_names() override { return disk_->sync_names(); }
  Result<uint64_t> free_bytes() override { return disk_->free_bytes(); }

 private:
  Result<> look_up(const std::string& name) const {
    if (name != name_) return {};
    return fail(store::kIoError, "the inode of " + name + " cannot be read");
  }

  store::FileSystem* disk_ = nullptr;
  std::string name_;
};

TEST(PassingFaults, AnIndexWhoseInodeCannotBeReadIsOneCrashForAsLongAsThatLasts) {
  UnreadableInode fault;
  Story story(3);
  const ledger::Transaction first = story.transaction();
  const protocol::Reply receipt = story.call(0, first);
  ASSERT_TRUE(story.fill_seals(0, 8) && story.settle());
  const ValidatorId harmed = story.follower();
  story.cluster.kill(harmed);
  store::MemoryFileSystem& disk = story.cluster.disk(harmed);
  fault.begin(disk, disk.list(store::kIndexPrefix)->back());
  story.cluster.set_disk_front(harmed, fault);
  story.cluster.start(harmed);
  story.loop.run_for(150s);
  EXPECT_TRUE(is_committed(story.call(story.leader(), story.transaction())));

  fault.end();
  ASSERT_TRUE(story.settle());
  EXPECT_FALSE(has_set_log_aside(story, harmed));
  EXPECT_EQ(story.call(harmed, first).receipt, receipt.receipt);
}

// With one of three down, this fails the file of seals at another, which then closes its storage.
void fail_seals(Story& story, ValidatorId id) {
  store::MemoryFileSystem& disk = story.cluster.disk(id);
  ASSERT_TRUE(story.fill_seals(id, 3));
  disk.refuse_writes(disk.list(store::kSealsPrefix)->back());
  story.call(id, story.transaction());
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(id).problem.has_value(); }, 5s));
}

Policy with_one_file_of_seals() {
  Policy policy = tiny_policy();
  policy.sizes.segment_bytes = 1 << 20;
  return policy;
}

TEST(PassingFaults, AFailureToSaveSealsCostsNoStanding) {
  for (const bool at_leader : {false, true}) {
    Story story(3, 2, with_one_file_of_seals());
    const ValidatorId failing = at_leader ? story.leader() : story.follower(0);
    story.cluster.kill(story.follower(1));
    ASSERT_NO_FATAL_FAILURE(fail_seals(story, failing));
    ASSERT_TRUE(story.settle());
    EXPECT_TRUE(is_committed(story.call(failing, story.transaction())));
  }
}

// The volume is full just while the seals are synced, so the disk loses sectors of them.
TEST(PassingFaults, ASyncOfSealsThatFailsCostsNoStanding) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Story story(3, 2, with_one_file_of_seals());
    const ValidatorId failing = seed % 2 == 0 ? story.leader() : story.follower(0);
    story.cluster.kill(story.follower(1));
    ASSERT_TRUE(story.fill_seals(failing, 3));
    story.cluster.set_hanging(failing, Cluster::Thread::archive, true);
    const ledger::Transaction unsynced = story.transaction();
    const protocol::Reply first = story.call(failing, unsynced);
    ASSERT_TRUE(is_committed(first) && story.fill_seals(failing, tiny_policy().seals_in_log));

    store::MemoryFileSystem& disk = story.cluster.disk(failing);
    disk.fail_syncs(seed);
    story.cluster.set_hanging(failing, Cluster::Thread::archive, false);
    ASSERT_TRUE(story.loop.run_until([&] { return story.metric(failing, kRestarts) > 0; }, 5s));
    ASSERT_EQ(story.status(failing).problem, "the volume under the disk is full");
    disk.fail_syncs({});

    ASSERT_TRUE(story.settle());
    EXPECT_EQ(story.call(failing, unsynced).receipt, first.receipt);
    EXPECT_TRUE(is_committed(story.call(failing, story.transaction())));
  }
}

TEST(PassingFaults, ADiskThatComesBackOldFromAFailureIsNotTrusted) {
  Story story(3, 2, with_one_file_of_seals());
  const ValidatorId failing = story.follower(0);
  story.cluster.kill(story.follower(1));
  const store::MemoryFileSystem image = story.cluster.disk(failing);
  ASSERT_NO_FATAL_FAILURE(fail_seals(story, failing));
  story.cluster.disk(failing) = image;
  EXPECT_FALSE(story.settle());
}

TEST(PassingFaults, NullifiersThatCannotBeReadForAWhileAreKeptAndCostNoStanding) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 20));
  const ValidatorId failing = story.follower(0);
  story.cluster.kill(story.follower(1));
  store::MemoryFileSystem& disk = story.cluster.disk(failing);
  const Bytes checkpoint = store::read_whole(disk, store::kCheckpointName).value();
  disk.fail_reads(store::kRunPrefix);
  disk.fail_syncs(1);
  story.call(story.leader(), story.transaction());  // So a write of its log is unfinished too.
  story.loop.run_for(30s);
  EXPECT_GT(story.metric(failing, kRestarts), 0);
  EXPECT_EQ(store::read_whole(disk, store::kCheckpointName), checkpoint);
  disk.fail_reads({});
  disk.fail_syncs({});
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(is_committed(story.call(failing, story.transaction())));
}

TEST(Scrub, ARottedRunOfNullifiersIsMendedWithNoReaderAsking) {
  Story story(3);
  const ledger::Transaction first = story.transaction();
  const protocol::Reply receipt = story.call(0, first);
  ASSERT_TRUE(story.fill_seals(0, 20));
  story.loop.run_for(1s);
  store::MemoryFileSystem& disk = story.cluster.disk(1);
  const std::string run = disk.list(store::kRunPrefix)->front();
  ASSERT_TRUE(disk.open(run, store::Open::update).value()->write(100, as_bytes("rot")));
  const Bytes rotted = store::read_whole(disk, run).value();
  story.loop.run_for(30s);
  EXPECT_NE(store::read_whole(disk, run), rotted);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.call(1, first).receipt, receipt.receipt);
  EXPECT_EQ(story.metric(1, kRestarts), 1);
}

}  // namespace
}  // namespace pledger::validator::testing
