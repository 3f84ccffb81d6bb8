// A group with many stores, on virtual time.
#pragma once

#include <gtest/gtest.h>

#include "group/replica.h"
#include "group/testing/memory_disk.h"
#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::group {

using std::chrono_literals::operator""s;
using std::chrono_literals::operator""ms;

class ManyStores : public ::testing::Test {
 protected:
  using Process = testing::VirtualProcess;
  using Lent = Result<std::shared_ptr<wallet::Storage>>;
  static constexpr size_t kLogBytes = 256 << 10;
  static constexpr StoreId kStores = 40;  // More than are copied at once.

  struct Machine {
    std::optional<MemoryDisk> disk;
    std::unique_ptr<Process> process;
    std::unique_ptr<Process> log_thread;
    std::unique_ptr<Process> side_threads;
    std::unique_ptr<Replica> replica;
    bool leads = false;
    bool is_cut_off = false;
  };

  ManyStores() {
    for (NodeId id = 0; id < kMembers; ++id) {
      machines[id].disk.emplace(copies, GroupId{}, wallet::MemoryStorage());
      start(id);
    }
    loop.run_for(2s);
    for (StoreId store = 1; store <= kStores; ++store) {
      EXPECT_TRUE(await(leader(), store, to_begin(key, store, {})));
      EXPECT_TRUE(append(leader(), store));
    }
  }

  void start(NodeId id) {
    Machine& machine = machines[id];
    Process& process = *(machine.process = std::make_unique<Process>(loop));
    Process& log = *(machine.log_thread = std::make_unique<Process>(loop));
    Process& sides = *(machine.side_threads = std::make_unique<Process>(loop));
    machine.replica = Replica::open({id, {}, key, kLogBytes, 0, kStores / 2},
                                    {process, log, process, process, *machine.disk,
                                     std::bind_front(&ManyStores::send, this, id), &sides, &sides},
                                    {[&machine](auto) { machine.leads = true; },
                                     [&machine] { machine.leads = false; }})
                          .value();
  }

  void cut_power(NodeId id, uint64_t seed = 0) {
    Machine& machine = machines[id];
    machine.process->kill();
    machine.log_thread->kill();
    machine.side_threads->kill();
    machine.replica.reset();
    machine.leads = false;
    machine.disk->put_back(machine.disk->image(seed));
  }

  // The link takes `time_for_each_kb`, and keeps its order.
  void send(NodeId from, NodeId to, Message message) {
    if (machines[from].is_cut_off || machines[to].is_cut_off) return;
    const auto* wanted = std::get_if<CopyWanted>(&message);
    if (wanted != nullptr && wanted->store != kMainStore && loses_side_copies) return;
    if (const auto* part = std::get_if<CopyPart>(&message)) bytes_of_copies += part->bytes.size();
    Instant& free_at = link_free_at[from][to];
    free_at = std::max(free_at, loop.now()) +
              time_for_each_kb * static_cast<int64_t>(encoded_size(message) >> 10);
    machines[to].process->after(free_at - loop.now() + latency,
                                [=, this] { machines[to].replica->receive(from, message); });
  }

  std::optional<NodeId> leader_within(Duration time) {
    const auto leads = [](const Machine& one) { return one.leads && !one.is_cut_off; };
    if (!loop.run_until([&] { return std::ranges::any_of(machines, leads); }, time))
      return std::nullopt;
    return std::ranges::find_if(machines, leads) - machines.begin();
  }
  NodeId leader() { return leader_within(30s).value(); }

  Lent await(NodeId id, StoreId store, Commands commands) {
    const auto answer = std::make_shared<std::optional<Lent>>();
    machines[id].replica->commit(store, std::move(commands),
                                 [answer](Lent lent) { *answer = std::move(lent); });
    loop.run_until([&] { return answer->has_value(); }, 10s);
    return std::exchange(*answer, std::nullopt).value_or(fail("silent", ""));
  }

  // History shows a batch that was applied twice, left out or reordered.
  Commands next_batch(StoreId store, size_t bytes = 1) {
    const uint64_t sequence = ++last_sequence;
    return to_commands(key, store, {.history = {{sequence, 0, 0, "", Bytes(bytes)}}}, 1);
  }

  bool append(NodeId id, StoreId store, size_t bytes = 1) {
    const bool is_shown = await(id, store, next_batch(store, bytes)).has_value();
    if (is_shown) confirmed[store].push_back(last_sequence);
    return is_shown;
  }

  void cut_the_logs(NodeId id) {
    for (int batch = 0; batch < 12; ++batch) {
      ASSERT_TRUE(append(id, kStores, kLogBytes / 4));
      loop.run_for(150ms);
    }
  }

  std::vector<uint64_t> sequences(NodeId id, StoreId store) {
    std::vector<uint64_t> found;
    const auto& sides = machines[id].disk->sides();
    if (!sides.contains(store)) return found;
    const auto rows = sides.at(store)->history({.newest_first = false, .limit = SIZE_MAX}).value();
    for (const wallet::HistoryRow& row : rows) found.push_back(row.sequence);
    return found;
  }

  void expect_all_equal_and_whole() {
    loop.run_for(40s);
    for (NodeId id = 0; id < kMembers; ++id) {
      ASSERT_FALSE(machines[id].replica->needs_copy()) << id;
      for (const auto& [store, wanted] : confirmed) {
        ASSERT_EQ(sequences(id, store), sequences(0, store)) << id << " " << store;
        ASSERT_TRUE(std::ranges::includes(sequences(id, store), wanted)) << id << " " << store;
      }
    }
  }

  void damage(NodeId id, StoreId store) {
    wallet::MemoryStorage& storage = *machines[id].disk->sides().at(store);
    storage.damage_table("t");
    ASSERT_FALSE(storage.get("t", {}));
  }

  testing::VirtualLoop loop;
  const crypto::Key key = crypto::random_key();
  MemoryDisk::Copies copies;
  std::array<Machine, kMembers> machines;
  std::array<std::array<Instant, kMembers>, kMembers> link_free_at{};
  Duration latency = 1ms;
  Duration time_for_each_kb{};
  bool loses_side_copies = false;
  size_t bytes_of_copies = 0;
  uint64_t last_sequence = 0;
  std::map<StoreId, std::vector<uint64_t>> confirmed;
};

}  // namespace pledger::group
