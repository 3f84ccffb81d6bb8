// A group with many stores, on virtual time.
#include <random>

#include "group/testing/many_stores.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

TEST_F(ManyStores, APowerCutOnEveryMachineLosesNoBatchAndNeedsNoCopy) {
  const NodeId first = leader();
  for (Machine& machine : machines) machine.side_threads->pause();
  machines[first].replica->commit(1, next_batch(1, 1 << 20), [](const Lent&) {});
  confirmed[1].push_back(last_sequence);
  loop.run_for(1s);  // It has committed, and no store has it.
  for (NodeId id = 0; id < kMembers; ++id) cut_power(id);
  for (NodeId id = 0; id < kMembers; ++id) start(id);
  expect_all_equal_and_whole();
  for (Machine& machine : machines) EXPECT_EQ(machine.disk->copies_adopted(), 0U);
}

TEST_F(ManyStores, ALeaderWhoseDiskHangsMakesWayWithinSeconds) {
  const NodeId first = leader();
  machines[first].log_thread->pause();
  machines[first].side_threads->pause();
  machines[first].replica->commit(1, next_batch(1), [](const Lent&) {});
  loop.run_for(5s);
  ASSERT_NE(leader_within(0s).value_or(first), first);
  EXPECT_TRUE(append(leader(), 1));
}

TEST_F(ManyStores, AnEmptyMemberCopiesEveryStoreAndLeadsOnlyThen) {
  const NodeId first = leader();
  const NodeId empty = (first + 1) % kMembers;
  cut_power(empty);
  machines[empty].disk->put_back({});
  loses_side_copies = true;
  start(empty);
  loop.run_for(10s);
  ASSERT_TRUE(append(first, 3));
  machines[(first + 2) % kMembers].is_cut_off = true;
  ASSERT_TRUE(append(first, 3)) << "its log counts already";
  machines[(first + 2) % kMembers].is_cut_off = false;
  machines[first].is_cut_off = true;
  EXPECT_FALSE(loop.run_until([&] { return machines[empty].leads; }, 60s));
  EXPECT_TRUE(machines[(first + 2) % kMembers].leads) << "it has handed its longer log on";

  machines[first].is_cut_off = loses_side_copies = false;
  expect_all_equal_and_whole();
}

TEST_F(ManyStores, OnlyTheStoresThatAreBehindOrDamagedAreCopied) {
  const NodeId first = leader();
  const NodeId other = (first + 1) % kMembers;
  loop.run_for(1s);
  const auto old = machines[other].disk->sides().at(5)->after_power_cut();
  ASSERT_TRUE(append(first, 5));
  cut_the_logs(first);
  cut_power(other);
  machines[other].disk->sides().at(5) = old;
  machines[other].disk->sides().erase(6);
  start(other);
  expect_all_equal_and_whole();
  EXPECT_EQ(machines[other].disk->copies_adopted(), 2U);
}

TEST_F(ManyStores, ALeaderThatMeetsDamageOrAFailedWriteInOneStoreStaysAndServesTheRest) {
  const NodeId first = leader();
  const order::Term term = machines[first].replica->term();
  ASSERT_TRUE(append(first, 7) && append(first, 8));
  loses_side_copies = true;
  damage(first, 7);
  machines[first].disk->sides().at(8)->set_full(true);
  for (const StoreId store : {7, 8})
    EXPECT_EQ(await(first, store, next_batch(store)).error().code, kStoreIsComing);
  cut_the_logs(first);
  loses_side_copies = false;
  loop.run_for(20s);
  EXPECT_TRUE(append(first, 7) && append(first, 8));
  expect_all_equal_and_whole();
  EXPECT_EQ(sequences(first, 7).size(), 4U);
  EXPECT_EQ(machines[first].replica->term(), term);
}

TEST_F(ManyStores, AStoreThatNoMemberHasDelaysNoTakeover) {
  const NodeId first = leader();
  ASSERT_TRUE(append(first, 9));
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) damage(id, 9);
  loop.run_for(5s);
  EXPECT_EQ(await(first, 9, {}).error().code, kStoreIsLost);
  cut_power(first);
  const std::optional<NodeId> next = leader_within(1s);
  ASSERT_TRUE(next);
  EXPECT_TRUE(append(*next, 10));
}

TEST_F(ManyStores, AStoreIsLentOnlyOnceItShowsWhatItsLastWalletLeftInTheLog) {
  const NodeId first = leader();
  machines[first].replica->commit(1, next_batch(1, 8 << 20), [](const Lent&) {});
  const Lent lent = await(first, 1, {});
  EXPECT_EQ(lent.value()->history({}).value().size(), 2U);
}

TEST_F(ManyStores, OneMembersUploadDelaysNoNeighbour) {
  const NodeId first = leader();
  latency = 40ms;
  time_for_each_kb = 100us;  // 10 MB/s, so the upload takes three seconds.
  bool has_uploaded = false;
  machines[first].replica->commit(1, next_batch(1, 32 << 20),
                                  [&](const Lent& lent) { has_uploaded = lent.has_value(); });
  for (int request = 0; request < 5; ++request) {
    const Instant began = loop.now();
    ASSERT_TRUE(append(first, 2));
    EXPECT_LT(loop.now() - began, 400ms);
  }
  EXPECT_FALSE(has_uploaded);
  EXPECT_TRUE(loop.run_until([&] { return has_uploaded; }, 5s));
}

TEST_F(ManyStores, AStoreThatEndedWhileAMemberWasAwayIsSetAsideThere) {
  const NodeId first = leader();
  const NodeId away = (first + 1) % kMembers;
  loop.run_for(1s);
  cut_power(away);
  EXPECT_FALSE(await(first, 4, to_end(4)));
  confirmed.erase(4);
  cut_the_logs(first);
  start(away);
  expect_all_equal_and_whole();
  for (Machine& machine : machines) EXPECT_FALSE(machine.disk->sides().contains(4));
  EXPECT_EQ(machines[away].disk->copies_adopted(), 2U)
      << "the main store, and the one that changed";
}

TEST_F(ManyStores, ASurvivorAppliesItsWholeLogToEveryStore) {
  const NodeId first = leader();
  const NodeId survivor = (first + 1) % kMembers;
  machines[survivor].side_threads->pause();
  ASSERT_TRUE(append(first, 2, 300 << 10) && await(first, 99, to_begin(key, 99, {})));
  ASSERT_TRUE(append(first, 99));
  cut_power(survivor);
  MemoryDisk& disk = *machines[survivor].disk;
  ASSERT_NE(sequences(survivor, 2), confirmed[2]);
  disk.sides()[99] = std::make_shared<wallet::MemoryStorage>();  // Its map is not thread-safe.
  ASSERT_TRUE(apply_whole_log(disk, disk.storage(), {}, key));
  for (const auto& [store, wanted] : confirmed) EXPECT_EQ(sequences(survivor, store), wanted);
}

class ManyStoresInAStorm : public ManyStores, public ::testing::WithParamInterface<int> {};

// Any number may lose power, and one at a time may lose data.
TEST_P(ManyStoresInAStorm, NoConfirmedBatchIsLostAndAllMembersAgree) {
  std::mt19937 dice(GetParam());
  latency = 1ms * (dice() % 40);
  const NodeId unlucky = dice() % kMembers;
  const MemoryDisk::Image old = machines[unlucky].disk->image(0);
  std::set<StoreId> writing;
  order::Term term = 0;
  for (int round = 0; round < 400; ++round) {
    const NodeId id = dice() % kMembers;
    const StoreId store = 1 + dice() % kStores;
    const unsigned fault = dice() % 60;
    if (fault < 3) machines[id].side_threads->pause();
    if (fault >= 3 && fault < 12) machines[id].side_threads->resume();
    if (fault == 12) machines[id].is_cut_off = true;
    if (fault > 12 && fault < 20) machines[id].is_cut_off = false;
    if (fault == 20 && machines[unlucky].disk->sides().contains(store)) damage(unlucky, store);
    for (NodeId each = 0; each < kMembers; ++each) {
      if (fault != 21 && (fault < 22 || fault > 24 || each != id)) continue;
      cut_power(each, dice());
      if (fault == 24 && each == unlucky)
        machines[each].disk->put_back(dice() % 2 == 0 ? old : MemoryDisk::Image());
      start(each);
    }
    const std::optional<NodeId> now = leader_within(100ms);
    if (now && std::exchange(term, machines[*now].replica->term()) != term) writing.clear();
    for (StoreId each = store; now && each < store + 4 && each <= kStores; ++each) {
      if (!writing.insert(each).second) continue;
      Commands batch = next_batch(each, dice() % 8 == 0 ? 300 << 10 : 100);
      machines[*now].replica->commit(each, std::move(batch),
                                     [&, each, sequence = last_sequence](const Lent& shown) {
                                       writing.erase(each);
                                       if (shown) confirmed[each].push_back(sequence);
                                     });
    }
    loop.run_for(1ms * (dice() % 50));
  }
  for (Machine& machine : machines) {
    machine.is_cut_off = false;
    machine.side_threads->resume();
  }
  for (auto& [store, sequences] : confirmed) std::ranges::sort(sequences);
  expect_all_equal_and_whole();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyStoresInAStorm, ::testing::Range(1, 3));

}  // namespace
}  // namespace pledger::group
