#include "group/replica.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "group/testing/memory_disk.h"
#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

constexpr GroupId kGroup{};
constexpr size_t kKeptLogBytes = 1 << 20;

wallet::WriteBatch row(const std::string& key, size_t size = 1) {
  return {.tables = {{"t", {{to_bytes(as_bytes(key)), Bytes(size, 'v')}}}}};
}

class GroupTest : public ::testing::Test {
 protected:
  struct Machine {
    std::optional<MemoryDisk> disk;
    std::unique_ptr<testing::VirtualProcess> process;
    std::unique_ptr<testing::VirtualProcess> log_thread;
    std::unique_ptr<testing::VirtualProcess> store_thread;
    std::unique_ptr<Replica> replica;
    bool leads = false;
    bool is_cut_off = false;
  };

  GroupTest() {
    wallet::MemoryStorage before;
    EXPECT_TRUE(before.apply(row("from one machine")) && before.sync());
    for (NodeId id = 0; id < kMembers; ++id) {
      machines[id].disk.emplace(copies, kGroup, before);
      start(id);
    }
  }

  void start(NodeId id, size_t kept_log_bytes = kKeptLogBytes) {
    Machine& machine = machines[id];
    testing::VirtualProcess& process =
        *(machine.process = std::make_unique<testing::VirtualProcess>(loop));
    machine.log_thread = std::make_unique<testing::VirtualProcess>(loop);
    machine.store_thread = std::make_unique<testing::VirtualProcess>(loop);
    machine.replica = Replica::open({id, kGroup, key, kept_log_bytes},
                                    {process, *machine.log_thread, *machine.store_thread, process,
                                     *machine.disk, std::bind_front(&GroupTest::send, this, id)},
                                    {[&machine](auto) { machine.leads = true; },
                                     [&machine] { machine.leads = false; }})
                          .value();
  }

  void stop(NodeId id) {
    machines[id].process->kill();
    machines[id].log_thread->kill();
    machines[id].store_thread->kill();
    machines[id].replica.reset();
    machines[id].leads = false;
  }

  void send(NodeId from, NodeId to, Message message) {
    EXPECT_TRUE(machines[from].replica) << "a server has no links until its replica is open";
    if (machines[from].is_cut_off || machines[to].is_cut_off) return;
    if (loses_copies && std::holds_alternative<CopyWanted>(message)) return;
    if (loses_parts && std::holds_alternative<CopyPart>(message)) return;
    Instant& free_at = link_free_at[from][to];
    const Duration queued = std::max(free_at - loop.now(), Duration{});
    const Duration takes = time_for_each_byte * static_cast<int64_t>(encoded_size(message));
    free_at = loop.now() + queued + takes;
    for (Duration time = 30ms; time < takes; time += 30ms) {
      machines[to].process->after(queued + time,
                                  [this, from, to] { machines[to].replica->receiving_from(from); });
    }
    parts_sent += std::holds_alternative<CopyPart>(message) ? 1 : 0;
    machines[to].process->after(queued + takes + 1ms, [this, from, to, message] {
      machines[to].replica->receive(from, message);
    });
  }

  std::optional<NodeId> leader() {
    const auto leads = [](const Machine& one) { return one.leads && !one.is_cut_off; };
    if (!loop.run_until([&] { return std::ranges::any_of(machines, leads); }, 20s))
      return std::nullopt;
    return std::ranges::find_if(machines, leads) - machines.begin();
  }

  bool commit(NodeId id, const wallet::WriteBatch& batch) {
    const auto done = std::make_shared<bool>();
    machines[id].replica->commit(to_commands(key, batch, loop.unix_time_ms()),
                                 [done] { *done = true; });
    return loop.run_until([&] { return *done; }, 5s);
  }

  bool has(NodeId id, const std::string& row_key) {
    return machines[id].disk->storage().get("t", as_bytes(row_key)).value().has_value();
  }

  NodeId settled_leader() {
    loop.run_for(2s);
    return leader().value();
  }

  // Whether the member turns its clerks away at some moment of `span`.
  bool gives_up_within(NodeId id, Duration span) {
    const Replica& replica = *machines[id].replica;
    return loop.run_until([&] { return !replica.leader() && !replica.expects_leader(); }, span);
  }

  // Returns the member that wants it and the new leader, once the one has heard of the other.
  std::pair<NodeId, NodeId> depose_while_a_copy_is_wanted(NodeId first) {
    const NodeId behind = (first + 1) % kMembers;
    const NodeId successor = (first + 2) % kMembers;
    const Replica& replica = *machines[behind].replica;
    machines[behind].is_cut_off = true;
    for (int index = 0; index < 40; ++index) {
      EXPECT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
    }
    loses_copies = true;
    machines[behind].is_cut_off = false;
    EXPECT_TRUE(loop.run_until([&] { return replica.needs_copy(); }, 5s));
    loop.run_for(1ms);
    machines[first].is_cut_off = true;
    loses_copies = false;
    EXPECT_TRUE(loop.run_until([&] { return replica.leader() == successor; }, 5s));
    loop.run_for(500us);
    return {behind, successor};
  }

  // Returns the leader, whose log begins after all that the others' stores hold.
  NodeId lead_far_ahead_of_the_other_stores() {
    const NodeId first = settled_leader();
    for (const NodeId id : {(first + 1) % kMembers, (first + 2) % kMembers}) {
      machines[id].store_thread->pause();
    }
    for (int index = 0; index < 40; ++index) {
      EXPECT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
    }
    return first;
  }

  void lose_store(NodeId id) { machines[id].disk->put_back({machines[id].disk->folder()}); }

  void start_all_and_expect(const std::string& row_key) {
    for (NodeId id = 0; id < kMembers; ++id) start(id);
    const std::optional<NodeId> next = leader();
    ASSERT_TRUE(next);
    EXPECT_TRUE(commit(*next, row("after")));
    loop.run_for(10s);
    for (NodeId id = 0; id < kMembers; ++id) {
      EXPECT_TRUE(has(id, "0") && has(id, row_key) && has(id, "after")) << id;
    }
  }

  testing::VirtualLoop loop;
  const crypto::Key key = crypto::random_key();
  MemoryDisk::Copies copies;
  std::array<Machine, kMembers> machines;
  bool loses_copies = false;
  bool loses_parts = false;
  Duration time_for_each_byte{};
  std::array<std::array<Instant, kMembers>, kMembers> link_free_at{};
  size_t parts_sent = 0;
};

TEST_F(GroupTest, ASuccessorStartsFromAllThatCommitted) {
  const NodeId first = settled_leader();
  ASSERT_TRUE(commit(first, row("large", 3 << 20)));
  stop(first);
  const NodeId second = leader().value();
  EXPECT_TRUE(has(second, "from one machine") && has(second, "large"));
  EXPECT_TRUE(commit(second, row("next")));
}

TEST_F(GroupTest, ASuccessorWhoseStoreIsBehindServesOnlyOnceItHasCaughtUp) {
  const NodeId first = lead_far_ahead_of_the_other_stores();
  stop(first);
  const Replica& other = *machines[(first + 1) % kMembers].replica;
  ASSERT_TRUE(loop.run_until([&] { return other.leader().value_or(first) != first; }, 5s));
  const NodeId second = other.leader().value();
  loop.run_for(20ms);
  ASSERT_FALSE(has(second, "39"));
  machines[second].store_thread->resume();
  ASSERT_EQ(leader(), second);
  EXPECT_TRUE(has(second, "39"));
}

TEST_F(GroupTest, ALeaderThatIsCutOffCommitsAndConfirmsNothing) {
  const NodeId first = settled_leader();
  machines[first].is_cut_off = true;
  bool is_confirmed = false;
  machines[first].replica->confirm([&] { is_confirmed = true; });
  EXPECT_FALSE(commit(first, row("lost")));
  EXPECT_FALSE(machines[first].leads);
  ASSERT_TRUE(commit(leader().value(), row("kept")));

  machines[first].is_cut_off = false;
  loop.run_for(5s);
  EXPECT_FALSE(is_confirmed);
  EXPECT_TRUE(has(first, "kept"));
  EXPECT_FALSE(has(first, "lost"));
}

TEST_F(GroupTest, ClerksWaitOutAnElectionOnSlowDisksButNotForEver) {
  const NodeId first = settled_leader();
  for (Machine& machine : machines) machine.log_thread->pause();
  stop(first);
  EXPECT_FALSE(gives_up_within((first + 1) % kMembers, 3s));
  EXPECT_TRUE(gives_up_within((first + 1) % kMembers, 5s));
}

TEST_F(GroupTest, ClerksWaitOutAStallOfEveryMember) {
  for (NodeId id = 0; id < kMembers; ++id) {
    settled_leader();
    for (Machine& machine : machines) machine.process->pause();
    loop.run_for(2s);
    for (Machine& machine : machines) machine.process->resume();
    EXPECT_FALSE(gives_up_within(id, 10s));
  }
}

TEST_F(GroupTest, AMemberThatIsCutOffSoonTurnsItsClerksAway) {
  for (NodeId id = 0; id < kMembers; ++id) {
    settled_leader();
    machines[id].is_cut_off = true;
    EXPECT_TRUE(gives_up_within(id, 750ms));
    machines[id].is_cut_off = false;
  }
}

TEST_F(GroupTest, AMemberThatIsEmptyOrFarBehindTakesACopy) {
  const NodeId first = settled_leader();
  const NodeId other = (first + 1) % kMembers;
  MemoryDisk& disk = *machines[other].disk;
  const MemoryDisk::Image old = disk.image(1);
  const MemoryDisk::Image lost_store{disk.folder()};
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
  }
  size_t taken = 0;
  for (const MemoryDisk::Image& image : {old, MemoryDisk::Image{}, lost_store}) {
    stop(other);
    disk.put_back(image);
    start(other);
    loop.run_for(30s);
    EXPECT_EQ(disk.copies_adopted(), ++taken);
    EXPECT_TRUE(has(other, "from one machine") && has(other, "39"));
    EXPECT_EQ(machines[other].replica->status().standing, order::Standing::trusted);
  }
  EXPECT_LT(disk.folder().used_bytes(), 4 * kKeptLogBytes);
}

TEST_F(GroupTest, TwoMembersThatLostOnlyTheirStoresTakeCopiesAndServe) {
  const NodeId first = settled_leader();
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
  }
  const NodeId whole = (first + 1) % kMembers;
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) {
    stop(id);
    if (id != whole) machines[id].disk->put_back({machines[id].disk->folder()});
  }
  for (NodeId id = 0; id < kMembers; ++id) start(id);
  loop.run_for(30s);
  ASSERT_TRUE(leader());
  EXPECT_TRUE(commit(leader().value(), row("after")));
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) EXPECT_TRUE(has(id, "39") && has(id, "after")) << id;
}

TEST_F(GroupTest, AMemberThatLostItsStoreHandsOnTheLongestLog) {
  const NodeId first = lead_far_ahead_of_the_other_stores();
  stop((first + 1) % kMembers);
  stop((first + 2) % kMembers);
  ASSERT_FALSE(commit(first, row("in one log")));
  stop(first);
  lose_store(first);
  start_all_and_expect("39");
}

TEST_F(GroupTest, AWriteThatOnlyAMemberWithoutAStoreStillHoldsIsKept) {
  const NodeId first = lead_far_ahead_of_the_other_stores();
  const NodeId old = (first + 1) % kMembers;
  stop((first + 2) % kMembers);
  const MemoryDisk::Image image = machines[old].disk->image(1);
  ASSERT_TRUE(commit(first, row("acknowledged")));
  stop(old);
  stop(first);
  machines[old].disk->put_back(image);
  machines[first].disk->keep_store_closed();
  start_all_and_expect("acknowledged");
}

TEST_F(GroupTest, TheOnlyMemberWithAStoreSaysThatNoneMayFail) {
  const NodeId first = settled_leader();
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
  }
  const Replica& keeper = *machines[first].replica;
  loses_parts = true;
  for (const NodeId id : {(first + 1) % kMembers, (first + 2) % kMembers}) {
    loop.run_for(10s);
    EXPECT_EQ(keeper.may_fail(keeper.status()), 1);
    stop(id);
    lose_store(id);
    start(id);
  }
  for (int second = 0; second < 30; ++second) {
    loop.run_for(1s);
    ASSERT_EQ(keeper.may_fail(keeper.status()), 0) << second;
  }
  loses_parts = false;
  loop.run_for(30s);
  EXPECT_EQ(keeper.may_fail(keeper.status()), 1);
}

TEST_F(GroupTest, TwoMembersWithoutStoresHandTheirLogsToTheThird) {
  const NodeId first = lead_far_ahead_of_the_other_stores();
  const NodeId second = (first + 1) % kMembers;
  stop((first + 2) % kMembers);
  machines[second].store_thread->resume();
  loop.run_for(1s);  // So that it cuts its log too.
  ASSERT_TRUE(commit(first, row("acknowledged")));
  for (const NodeId id : {first, second}) {
    stop(id);
    lose_store(id);
  }
  start_all_and_expect("acknowledged");
}

TEST_F(GroupTest, AMemberThatHasHandedOnItsLogMakesWayWhileItsCopyIsStillToCome) {
  const NodeId first = lead_far_ahead_of_the_other_stores();
  stop((first + 1) % kMembers);
  stop((first + 2) % kMembers);
  ASSERT_FALSE(commit(first, row("in one log")));
  stop(first);
  lose_store(first);
  loses_copies = true;
  for (NodeId id = 0; id < kMembers; ++id) start(id);
  const std::optional<NodeId> next = leader();
  ASSERT_TRUE(next);
  EXPECT_TRUE(commit(*next, row("after")));
  EXPECT_TRUE(has(*next, "39"));
  EXPECT_TRUE(machines[first].replica->needs_copy());
}

TEST_F(GroupTest, OnASlowLinkEachPartOfACopyIsSentOnceAndTheLeaderStays) {
  const NodeId first = settled_leader();
  const NodeId other = (first + 1) % kMembers;
  stop(other);
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
  }
  const order::Term term = machines[first].replica->status().term;
  time_for_each_byte = 2us;
  start(other);
  EXPECT_TRUE(loop.run_until([&] { return machines[other].disk->copies_adopted() == 1; }, 15s));
  EXPECT_LE(parts_sent, 11);
  EXPECT_EQ(machines[first].replica->status().term, term);
}

TEST_F(GroupTest, LargeBatchesOnSlowLinksDeposeNobody) {
  const NodeId first = settled_leader();
  const order::Term term = machines[first].replica->status().term;
  time_for_each_byte = 4us;
  for (int batch = 0; batch < 5; ++batch) ASSERT_TRUE(commit(first, row("large", 1 << 20)));
  EXPECT_EQ(machines[first].replica->status().term, term);
}

TEST_F(GroupTest, ASilentLeaderIsReplacedThoughSomethingLongKeepsComingFromIt) {
  const NodeId first = settled_leader();
  machines[first].is_cut_off = true;
  for (Duration time = 0s; time < 11s; time += 50ms) {
    for (Machine& machine : machines) machine.replica->receiving_from(first);
    loop.run_for(50ms);
  }
  EXPECT_TRUE(machines[(first + 1) % kMembers].leads || machines[(first + 2) % kMembers].leads);
}

// The group can commit nothing until that member has caught up.
TEST_F(GroupTest, AMemberThatNeedsACopyTurnsToTheNewLeader) {
  const auto [behind, successor] = depose_while_a_copy_is_wanted(settled_leader());
  loop.run_for(1s);
  EXPECT_TRUE(has(behind, "39"));
  EXPECT_TRUE(machines[successor].leads);
}

TEST_F(GroupTest, AMemberForgetsACopyThatOnlyADeposedLeaderCalledFor) {
  const NodeId first = settled_leader();
  stop((first + 2) % kMembers);
  start((first + 2) % kMembers, 100 * kKeptLogBytes);
  ASSERT_EQ(settled_leader(), first);
  const auto [behind, successor] = depose_while_a_copy_is_wanted(first);
  EXPECT_FALSE(machines[behind].replica->needs_copy());
  loop.run_for(1s);
  EXPECT_TRUE(has(behind, "39"));
  EXPECT_EQ(machines[behind].disk->copies_adopted(), 0U);
}

// The new leader holds entries up to 40, but cannot apply them until this member acknowledges.
TEST_F(GroupTest, AMemberAsksForNoMoreThanThePresentLeaderNeeds) {
  MemoryDisk disk(copies, kGroup, wallet::MemoryStorage());
  testing::VirtualProcess process(loop);
  Applier applier({process, process, disk, key, [] {}}, disk.open_store().value(), {});
  order::Index asked = 0;
  const auto note = [&](NodeId, const Message& sent) { asked = std::get<CopyWanted>(sent).needed; };
  CopyTaker taker({process, process, disk, applier, note}, 2);
  taker.need(40, 1);
  taker.need(20, 0);
  loop.run_for(1s);
  EXPECT_EQ(asked, 20U);
}

TEST_F(GroupTest, ALeaderWhoseDiskIsFullMakesWay) {
  const NodeId first = settled_leader();
  machines[first].disk->storage().set_full(true);
  EXPECT_FALSE(commit(first, row("a")));
  const NodeId second = leader().value();
  ASSERT_NE(second, first);
  ASSERT_TRUE(commit(second, row("b")));
  machines[first].disk->storage().set_full(false);
  loop.run_for(5s);
  EXPECT_TRUE(has(first, "b"));
}

TEST_F(GroupTest, AMemberWhoseLogHangsWhileTheGroupIsIdleUsesUpTheMargin) {
  const NodeId first = settled_leader();
  const auto margin = [&] {
    return machines[first].replica->may_fail(machines[first].replica->status());
  };
  loop.run_for(10s);
  EXPECT_EQ(margin(), 1);
  machines[(first + 1) % kMembers].log_thread->pause();
  loop.run_for(6s);
  EXPECT_EQ(margin(), 0);
  machines[(first + 1) % kMembers].log_thread->resume();
  loop.run_for(1s);
  EXPECT_EQ(margin(), 1);
}

TEST_F(GroupTest, ALeaderWhoseStoreHangsMakesWay) {
  const NodeId first = settled_leader();
  machines[first].store_thread->pause();
  EXPECT_FALSE(commit(first, row("a")));
  EXPECT_TRUE(machines[first].replica->status().is_stuck);
  const NodeId second = leader().value();
  ASSERT_NE(second, first);
  ASSERT_TRUE(commit(second, row("b")));
  machines[first].store_thread->resume();
  loop.run_for(1s);
  EXPECT_TRUE(has(first, "b"));
  EXPECT_FALSE(machines[first].replica->status().is_stuck);
}

TEST_F(GroupTest, ALeaderWhoseStoreIsDamagedMakesWayAndTakesACopy) {
  const NodeId first = settled_leader();
  ASSERT_TRUE(commit(first, row("a")));
  // With the third one gone, the successor needs the damaged member's vote.
  stop((first + 2) % kMembers);
  machines[first].disk->storage().damage_table("t");
  ASSERT_FALSE(machines[first].disk->storage().get("t", as_bytes("a")));
  loop.run_for(100ms);
  EXPECT_FALSE(machines[first].leads);

  ASSERT_TRUE(commit(leader().value(), row("b")));
  loop.run_for(10s);
  EXPECT_EQ(machines[first].disk->copies_adopted(), 1U);
  EXPECT_TRUE(has(first, "a") && has(first, "b"));
  EXPECT_FALSE(machines[first].replica->status().is_stuck);
}

TEST_F(GroupTest, StoresThatAllFailedGoOnOnceOneReadsWholeAgain) {
  ASSERT_TRUE(commit(settled_leader(), row("a")));
  loop.run_for(1s);
  for (Machine& machine : machines) {
    machine.disk->storage().damage_table("t");
    ASSERT_FALSE(machine.disk->storage().get("t", as_bytes("a")));
  }
  loop.run_for(20s);
  EXPECT_TRUE(std::ranges::none_of(machines, &Machine::leads));

  machines[0].disk->let_damage_pass();
  loop.run_for(60s);
  const std::optional<NodeId> next = leader();
  ASSERT_TRUE(next);
  ASSERT_TRUE(commit(*next, row("b")));
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) {
    EXPECT_EQ(machines[id].disk->copies_adopted(), id == 0 ? 0U : 1U);
    EXPECT_TRUE(has(id, "a") && has(id, "b"));
  }
}

TEST_F(GroupTest, MembersThatAllStartWithClosedStoresGoOnOnceAnyOneReads) {
  for (NodeId lucky = 0; lucky < kMembers; ++lucky) {
    const NodeId first = settled_leader();
    const std::string name = std::to_string(lucky);
    ASSERT_TRUE(commit(first, row(name)));
    for (int index = 0; index < 40; ++index) {  // So that no log has that row.
      ASSERT_TRUE(commit(first, row("filler", kKeptLogBytes / 8)));
    }
    for (NodeId id = 0; id < kMembers; ++id) {
      stop(id);
      machines[id].disk->keep_store_closed();
      start(id);
    }
    loop.run_for(30s);
    ASSERT_TRUE(std::ranges::none_of(machines, &Machine::leads));

    machines[lucky].disk->let_damage_pass();
    loop.run_for(60s);
    ASSERT_TRUE(commit(leader().value(), row("after")));
    loop.run_for(1s);
    for (NodeId id = 0; id < kMembers; ++id) {
      EXPECT_FALSE(machines[id].replica->needs_copy());
      EXPECT_TRUE(has(id, name) && has(id, "after"));
    }
  }
}

TEST_F(GroupTest, AMemberWithNoLogAndAClosedStoreTakesNoCopyThatALeaderHasNotAskedFor) {
  ASSERT_TRUE(commit(settled_leader(), row("a")));
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) stop(id);
  machines[0].disk->put_back({.storage = machines[0].disk->image(1).storage});
  machines[0].disk->keep_store_closed();
  start(0);
  start(1);
  loop.run_for(30s);
  EXPECT_EQ(machines[0].disk->copies_adopted(), 0U);
  start(2);
  loop.run_for(30s);
  EXPECT_EQ(machines[0].disk->copies_adopted(), 1U);
  EXPECT_TRUE(has(0, "a"));
}

TEST_F(GroupTest, StoresWhoseSyncsAllMetAFailedReadGoOnOnceItHasPassed) {
  const NodeId first = settled_leader();
  for (Machine& machine : machines) machine.disk->storage().fail_read_in_next_sync();
  int rows = 0;  // A member syncs its store before it cuts its log.
  while (rows < 40 && machines[first].leads &&
         commit(first, row(std::to_string(rows), kKeptLogBytes / 8))) {
    ++rows;
  }
  loop.run_for(20s);
  ASSERT_TRUE(std::ranges::none_of(machines, &Machine::leads));

  for (Machine& machine : machines) machine.disk->let_damage_pass();
  loop.run_for(20s);
  const std::optional<NodeId> next = leader();
  ASSERT_TRUE(next);
  ASSERT_TRUE(commit(*next, row("b")));
  loop.run_for(1s);
  for (NodeId id = 0; id < kMembers; ++id) {
    EXPECT_TRUE(has(id, std::to_string(rows - 1)) && has(id, "b"));
  }
}

TEST_F(GroupTest, AStoreWhoseSyncReallyFailedIsNotOpenedAgain) {
  const NodeId first = settled_leader();
  const NodeId unlucky = (first + 1) % kMembers;
  wallet::MemoryStorage& storage = machines[unlucky].disk->storage();
  machines[unlucky].disk->let_damage_pass();
  storage.cut_power_after(0);
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(commit(first, row(std::to_string(index), kKeptLogBytes / 8)));
  }
  ASSERT_FALSE(storage.has_power());
  const size_t syncs = storage.syncs();
  storage.cut_power_after(1000);
  loop.run_for(60s);
  ASSERT_TRUE(machines[unlucky].replica->applier().failure());
  EXPECT_EQ(storage.syncs(), syncs);
}

TEST_F(GroupTest, ALeaderWhoseWalletFallsSilentMakesWay) {
  const NodeId first = settled_leader();
  for (int beat = 0; beat < 4; ++beat) {
    machines[first].replica->note_wallet_alive();
    loop.run_for(5s);
    ASSERT_TRUE(machines[first].leads);
  }
  loop.run_for(6s);
  EXPECT_FALSE(machines[first].leads);
  EXPECT_TRUE(commit(leader().value(), row("a")));
}

TEST_F(GroupTest, ALeaderWhoseWalletNeverOpensMakesWay) {
  const NodeId first = settled_leader();
  machines[first].replica->note_wallet_opening();
  loop.run_for(13s);
  ASSERT_TRUE(machines[first].leads);
  loop.run_for(6s);
  EXPECT_FALSE(machines[first].leads);
  EXPECT_TRUE(commit(leader().value(), row("a")));
}

TEST_F(GroupTest, NoCopyIsMadeWithoutRoomToSpareAndOneIsOnceThereIs) {
  const NodeId first = settled_leader();
  const NodeId needy = (first + 1) % kMembers;
  const auto leave_free = [&](uint64_t bytes) {
    for (const NodeId id : {first, NodeId((first + 2) % kMembers)}) {
      store::MemoryFileSystem& folder = machines[id].disk->folder();
      folder.set_capacity(folder.used_bytes() + bytes);
    }
  };
  leave_free(650 << 10);  // A copy would just fit.
  stop(needy);
  machines[needy].disk->put_back({});
  start(needy);
  for (int index = 0; index < 30; ++index) {
    loop.run_for(1s);
    ASSERT_TRUE(machines[first].leads);
    ASSERT_TRUE(commit(first, row(std::to_string(index), 10 << 10)));
  }
  EXPECT_TRUE(machines[needy].replica->needs_copy());

  leave_free(1 << 30);
  loop.run_for(30s);
  EXPECT_TRUE(has(needy, "29"));
}

TEST_F(GroupTest, AStartRemovesWhatWasLeftOfACopy) {
  stop(0);
  store::MemoryFileSystem& folder = machines[0].disk->folder();
  for (const std::string suffix : {"", ".draft"}) {
    ASSERT_TRUE(folder.open(kCopyToGive + suffix, store::Open::create));
  }
  start(0);
  loop.run_for(1s);
  EXPECT_TRUE(folder.list(kCopyToGive).value().empty());
}

TEST_F(GroupTest, OneDeadMemberAndOneRestartStopItUntilASurvivorGoesOnAlone) {
  const NodeId first = settled_leader();
  const NodeId survivor = (first + 1) % kMembers;
  stop((first + 2) % kMembers);
  ASSERT_TRUE(commit(first, row("last")));
  stop(survivor);
  EXPECT_FALSE(has(survivor, "last")) << "it has the entry, but has not heard that it committed";
  start(survivor);
  loop.run_for(2s);
  EXPECT_FALSE(leader());

  stop(survivor);
  MemoryDisk& disk = *machines[survivor].disk;
  EXPECT_TRUE(apply_whole_log(disk, disk.storage(), kGroup, key));
  EXPECT_TRUE(has(survivor, "last"));
}

TEST(Entries, ABatchThatANewLeaderCutsShortIsDropped) {
  const crypto::Key key = crypto::random_key();
  StepAssembler assembler;
  const Commands cut = to_commands(key, row("cut", 1 << 20), 1);
  EXPECT_FALSE(assembler.add({2, 1}, order::Command{cut.front()}));
  EXPECT_TRUE(assembler.add({3, 2}, order::Noop{}).value().encrypted.empty());
  const Step step =
      assembler.add({4, 2}, order::Command{to_commands(key, row("whole"), 7).at(0)}).value();
  wallet::WriteBatch batch;
  EXPECT_EQ(merge_into(batch, key, step).value(), 7);
  EXPECT_EQ(batch.tables, row("whole").tables);
  EXPECT_FALSE(merge_into(batch, crypto::random_key(), step));
}

}  // namespace
}  // namespace pledger::group
