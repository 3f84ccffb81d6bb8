// A member counts only for the stores that it says that it holds.
#include "group/testing/many_stores.h"

namespace pledger::group {
namespace {

class Holdings : public ManyStores {
 protected:
  static constexpr StoreId kStore = 9;

  // The other two lose the store while its holder is cut off, and go on without it.
  NodeId leave_the_only_holder_out_of_reach() {
    const NodeId holder = leader();
    EXPECT_TRUE(append(holder, kStore));  // So it is open, and damage is noticed.
    loop.run_for(1s);
    machines[holder].is_cut_off = true;
    loop.run_for(3s);
    for (const NodeId id : {(holder + 1) % kMembers, (holder + 2) % kMembers}) damage(id, kStore);
    loop.run_for(20s);
    return holder;
  }

  // The batch commits, and the logs then go on without it.
  uint64_t write_what_no_member_can() {
    const NodeId first = leader();
    loop.run_for(1s);
    loses_side_copies = true;  // Until all three have failed, since a copy would take the batch.
    for (Machine& machine : machines) machine.disk->sides().at(kStore)->set_full(true);
    EXPECT_FALSE(await(first, kStore, next_batch(kStore)));
    const uint64_t sequence = last_sequence;
    cut_the_logs(first);
    loses_side_copies = false;
    loop.run_for(20s);
    return sequence;
  }

  // Every member meets a failed read of the store, which is sound.
  void fail_reads_everywhere() {
    const NodeId first = leader();
    EXPECT_TRUE(append(first, kStore));
    loop.run_for(1s);
    for (Machine& machine : machines) {
      machine.disk->fail_checks_with(wallet::unreadable_store());
      machine.disk->sides().at(kStore)->fail_read_in_next_sync();
    }
    (void)append(first, kStore);
    loop.run_for(500ms);
  }

  void expect_a_wait_until_the_disks_work() {
    for (int second = 0; second < 20; ++second) {
      loop.run_for(1s);
      ASSERT_STRNE(await(leader(), kStore, {}).error().code.c_str(), kStoreIsLost);
    }
    EXPECT_EQ(may_fail(leader()), 0);
    for (Machine& machine : machines) machine.disk->let_damage_pass();
    expect_all_equal_and_whole();
  }

  NodeId may_fail(NodeId id) {
    return machines[id].replica->may_fail(machines[id].replica->status());
  }
};

TEST_F(Holdings, SilenceDoesNotMakeAStoreLost) {
  const NodeId holder = leave_the_only_holder_out_of_reach();
  EXPECT_TRUE(append(leader(), kStore + 1));
  EXPECT_STRNE(await(leader(), kStore, {}).error().code.c_str(), kStoreIsLost);
  for (NodeId id = 0; id < kMembers; ++id)
    EXPECT_EQ(machines[id].replica->needs_copy(), id != holder) << id;

  machines[holder].is_cut_off = false;
  expect_all_equal_and_whole();
}

TEST_F(Holdings, NoneMayFailUntilTheCopyFromAMemberThatWasAwayHasCome) {
  const NodeId holder = leave_the_only_holder_out_of_reach();
  loses_side_copies = true;
  machines[holder].is_cut_off = false;
  for (int second = 0; second < 30; ++second) {
    loop.run_for(1s);
    ASSERT_EQ(may_fail((holder + 1) % kMembers) + may_fail((holder + 2) % kMembers), 0) << second;
  }
  loses_side_copies = false;
  expect_all_equal_and_whole();
  for (NodeId id = 0; id < kMembers; ++id) EXPECT_EQ(may_fail(id), 1);
}

TEST_F(Holdings, AStoreIsLostOnceItsLastHolderSaysSoAndStaysLostWhenThatFallsSilent) {
  const NodeId holder = leave_the_only_holder_out_of_reach();
  damage(holder, kStore);
  machines[holder].is_cut_off = false;
  loop.run_for(20s);
  EXPECT_EQ(await(leader(), kStore, {}).error().code, kStoreIsLost);
  machines[holder].is_cut_off = true;
  loop.run_for(30s);
  EXPECT_EQ(await(leader(), kStore, {}).error().code, kStoreIsLost);
}

TEST_F(Holdings, AMemberWhoseFileHasGoneSaysSoWhenItIsAskedForACopy) {
  const NodeId holder = leave_the_only_holder_out_of_reach();
  machines[holder].disk->sides().erase(kStore);
  machines[holder].is_cut_off = false;
  loop.run_for(40s);
  EXPECT_EQ(await(leader(), kStore, {}).error().code, kStoreIsLost);
}

TEST_F(Holdings, AStoreThatOneMemberMerelyCannotWriteIsNotLost) {
  const NodeId first = leader();
  const NodeId holder = (first + 1) % kMembers;
  loses_side_copies = true;
  machines[holder].disk->sides().at(kStore)->set_full(true);
  ASSERT_TRUE(append(first, kStore));
  loop.run_for(1s);
  for (const NodeId id : {(holder + 1) % kMembers, (holder + 2) % kMembers}) damage(id, kStore);
  loop.run_for(1s);
  loses_side_copies = false;
  for (int second = 0; second < 30; ++second) {
    loop.run_for(1s);
    ASSERT_STRNE(await(leader(), kStore, {}).error().code.c_str(), kStoreIsLost);
  }
}

TEST_F(Holdings, AnUnreadableStoreIsNotLostWhenItsCheckFailsForAnotherCause) {
  fail_reads_everywhere();
  for (Machine& machine : machines) machine.disk->fail_checks_with({"storage", "cannot sync"});
  expect_a_wait_until_the_disks_work();
}

TEST_F(Holdings, AStoreThatCannotBeMeasuredIsNotMissing) {
  fail_reads_everywhere();
  for (Machine& machine : machines) machine.disk->fail_to_measure();
  expect_a_wait_until_the_disks_work();
}

TEST_F(Holdings, AnUnreadableStoreIsLostOnceItsChecksFindDamage) {
  fail_reads_everywhere();
  for (Machine& machine : machines) machine.disk->fail_checks_with(wallet::damaged_store());
  loop.run_for(20s);
  EXPECT_EQ(await(leader(), kStore, {}).error().code, kStoreIsLost);
}

TEST_F(Holdings, AStoreThatNoMemberCouldWriteOutlastsARestartOfAllThree) {
  confirmed[kStore].push_back(write_what_no_member_can());
  for (NodeId id = 0; id < kMembers; ++id) {
    EXPECT_EQ(may_fail(id), 0);
    cut_power(id);
    machines[id].disk->sides().at(kStore)->set_full(false);
  }
  for (NodeId id = 0; id < kMembers; ++id) start(id);
  expect_all_equal_and_whole();
  EXPECT_TRUE(append(leader(), kStore));
  for (Machine& machine : machines)
    EXPECT_TRUE(machine.disk->folder().list("side-kept-").value().empty());
}

TEST_F(Holdings, ASurvivorGivesAStoreWhatItCouldNotWrite) {
  confirmed[kStore].push_back(write_what_no_member_can());
  cut_power(0);
  MemoryDisk& disk = *machines[0].disk;
  disk.sides().at(kStore)->set_full(false);
  ASSERT_TRUE(apply_whole_log(disk, disk.storage(), {}, key));
  EXPECT_EQ(sequences(0, kStore), confirmed[kStore]);
}

TEST_F(Holdings, ASurvivorGoesOnWithoutAStoreThatItStillCannotWrite) {
  write_what_no_member_can();
  cut_power(0);
  MemoryDisk& disk = *machines[0].disk;
  disk.sides().at(kStore)->set_full(true);
  ASSERT_TRUE(apply_whole_log(disk, disk.storage(), {}, key));
  const std::vector<SideRecord> records = load_side_records(disk.storage()).value();
  ASSERT_EQ(records.size(), kStores);
  for (const SideRecord& record : records) {
    const order::Index reached = Applied::load(*disk.sides().at(record.store), {})->point.index;
    EXPECT_EQ(reached < record.last, record.store == kStore) << record.store;
    EXPECT_EQ(sequences(0, record.store), confirmed[record.store]);
  }
}

}  // namespace
}  // namespace pledger::group
